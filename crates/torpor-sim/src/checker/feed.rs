//! A feed delivers every committed write of its ranges above its start exactly once, and in order:
//! whole transactions by commit timestamp, or the writes to each key span by commit timestamp.

use std::time::Duration;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Error, KeyRange, Timestamp};

use super::model::Model;
use super::{CheckResult, Property};
use crate::config::ClusterConfig;
use crate::history::{FeedRecord, History, SubscriptionRecord};
use crate::time::VirtualTime;

/// A timestamp can be this far behind the cluster's time when it is issued.
const MAX_TIMESTAMP_LAG: Duration = Duration::from_secs(1);

pub(super) fn check_feeds(config: &ClusterConfig, history: &History, model: &Model) -> CheckResult {
    for subscription in &history.subscriptions {
        check_subscription(history, model, subscription)?;
        check_ending(config, history, subscription)?;
    }
    Ok(())
}

fn check_subscription(
    history: &History,
    model: &Model,
    subscription: &SubscriptionRecord,
) -> CheckResult {
    let create_stream = |range: &KeyRange| ExpectedStream::new(model, subscription, range);
    let mut streams: Vec<_> = if subscription.is_ordered {
        vec![create_stream(&KeyRange::default())]
    } else {
        model.spans.iter().map(create_stream).collect()
    };
    for (moment, event) in &subscription.events {
        let result = match event {
            FeedRecord::Write(write) if subscription.is_ordered => {
                streams[0].accept_write(history, write, &write.mutations)
            }
            FeedRecord::Write(write) => {
                let find_index = |mutation: &Mutation| model.spans.find_index(mutation.key());
                let mut parts =
                    write.mutations.chunk_by(|left, right| find_index(left) == find_index(right));
                parts.try_for_each(|part| {
                    streams[find_index(&part[0])].accept_write(history, write, part)
                })
            }
            FeedRecord::Resolved(ts) => {
                streams.iter().try_for_each(|stream| stream.accept_resolved(*ts))
            }
            FeedRecord::RangeResolved(range, ts) => streams[model.spans.find_indexes(range)]
                .iter()
                .try_for_each(|stream| stream.accept_resolved(*ts)),
        };
        result.map_err(|(key_holder, problem)| {
            let region = key_holder
                .map(|mutation| history.regions.find_owner(mutation.key(), moment.time).id);
            let message = format!("consumer {} {problem}", subscription.node);
            Property::Feed.report(moment.time, region, message)
        })?;
    }
    Ok(())
}

/// Returns whether the history of `timestamp` can have passed the retention at `end_time`.
pub(super) fn may_be_collected(
    config: &ClusterConfig,
    history: &History,
    timestamp: Timestamp,
    end_time: VirtualTime,
) -> bool {
    let connectivity = history.timeline.get_throughout(VirtualTime(0), end_time);
    let retention = config.settings.history_retention;
    if (connectivity.members.get_nodes() - connectivity.correct_clocks).count_nodes() <= 1 {
        return end_time - VirtualTime::from_timestamp(timestamp) >= retention;
    }
    // `timestamp` does not show when it was issued, but it followed the start of each earlier commit.
    let mut earlier_txns = (history.txns.iter())
        .filter(|txn| txn.get_acknowledgement().is_some_and(|(_, ts)| ts <= timestamp));
    earlier_txns.all(|txn| end_time - txn.invoked.time + MAX_TIMESTAMP_LAG >= retention)
}

/// Only an unnamed feed may fail, and only by falling behind the retention.
fn check_ending(
    config: &ClusterConfig,
    history: &History,
    subscription: &SubscriptionRecord,
) -> CheckResult {
    let (Some(error), Some(end_time)) = (&subscription.error, subscription.ended) else {
        return Ok(());
    };
    let last_minimum = subscription.events.iter().rev().find_map(|(_, event)| match event {
        FeedRecord::Resolved(ts) => Some(*ts),
        _ => None,
    });
    let resolved_ts = last_minimum.unwrap_or(subscription.start_ts);
    let resolved_time = VirtualTime::from_timestamp(resolved_ts);
    let may_be_collected = may_be_collected(config, history, resolved_ts, end_time);
    if matches!(error, Error::TooOld(_)) && may_be_collected && !subscription.is_named {
        return Ok(());
    }
    let message = format!(
        "the feed of consumer {} ended at {resolved_time} with {error:?}",
        subscription.node
    );
    Err(Property::Feed.report(end_time, None, message))
}

#[derive(Debug)]
struct ExpectedWrite<'a> {
    commit_ts: Timestamp,
    txn_index: usize,
    mutations: Vec<&'a Mutation>,
}

/// The writes that a subscription has yet to deliver for one key range, the next one last.
struct ExpectedStream<'a>(Vec<ExpectedWrite<'a>>);

/// A mutation that is involved, and a description.
type Mismatch = (Option<Mutation>, String);

impl<'a> ExpectedStream<'a> {
    fn new(model: &'a Model, subscription: &SubscriptionRecord, range: &KeyRange) -> Self {
        let commits = model.commits.iter().rev().take_while(|(ts, _)| *ts > subscription.start_ts);
        let writes = commits.filter_map(|&(commit_ts, txn_index)| {
            let mutations = model.writes[txn_index].iter();
            let mutations: Vec<_> = mutations
                .filter(|mutation| {
                    range.contains(mutation.key()) && subscription.contains(mutation.key())
                })
                .collect();
            (!mutations.is_empty()).then_some(ExpectedWrite { commit_ts, txn_index, mutations })
        });
        Self(writes.collect())
    }

    fn accept_write(
        &mut self,
        history: &History,
        write: &CommittedWrite,
        part: &[Mutation],
    ) -> Result<(), Mismatch> {
        match self.0.pop() {
            Some(expected)
                if expected.commit_ts == write.commit_ts
                    && Some(expected.txn_index)
                        == history.find_txn_index(&write.header.origin, write.commit_ts)
                    && expected.mutations.iter().copied().eq(part) =>
            {
                Ok(())
            }
            expected => {
                let skipped = expected.as_ref().filter(|next| next.commit_ts < write.commit_ts);
                let mutation = skipped.map(|next| next.mutations[0]).or(part.first());
                Err((mutation.cloned(), format!("received {write:?}, expected {expected:?}")))
            }
        }
    }

    fn accept_resolved(&self, resolved_ts: Timestamp) -> Result<(), Mismatch> {
        match self.0.last().filter(|next| next.commit_ts <= resolved_ts) {
            None => Ok(()),
            Some(next) => Err((
                Some(next.mutations[0].clone()),
                format!("received resolved timestamp {resolved_ts:?} without {next:?}"),
            )),
        }
    }
}
