//! A feed delivers every committed write of its ranges above its start exactly once, and in order:
//! whole transactions by commit timestamp, or each region's parts by commit timestamp.

use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{KeyRange, Timestamp};

use super::model::Model;
use super::{Audit, CheckResult, Property};
use crate::history::{FeedRecord, History, SubscriptionRecord, decode_origin};

pub(super) fn check_feeds(history: &History, audit: &Audit, model: &Model) -> CheckResult {
    for subscription in &history.subscriptions {
        check_subscription(history, audit, model, subscription)?;
    }
    Ok(())
}

fn check_subscription(
    history: &History,
    audit: &Audit,
    model: &Model,
    subscription: &SubscriptionRecord,
) -> CheckResult {
    let create_stream = |range: &KeyRange| ExpectedStream::new(history, model, subscription, range);
    let mut streams: Vec<_> = if subscription.is_ordered {
        vec![create_stream(&KeyRange::default())]
    } else {
        history.regions.iter().map(|region| create_stream(&region.range)).collect()
    };
    for (moment, event) in &subscription.events {
        let result = match event {
            // A transaction whose client gave up can still commit after the audit.
            FeedRecord::Write(write) if write.commit_ts > audit.end_ts => Ok(()),
            FeedRecord::Write(write) => {
                let first = write.mutations.first().filter(|_| !subscription.is_ordered);
                streams[first.map_or(0, |first| history.find_region_index(first.key()))]
                    .accept_write(write)
            }
            FeedRecord::Resolved(ts) => {
                streams.iter().try_for_each(|stream| stream.accept_resolved(*ts))
            }
            FeedRecord::RegionResolved(index, ts) => streams[*index].accept_resolved(*ts),
        };
        result.map_err(|(key_holder, problem)| {
            let region = key_holder.map(|mutation| history.find_region(mutation.key()));
            let message = format!("consumer {} {problem}", subscription.node);
            Property::Feed.report(moment.time, region, message)
        })?;
    }
    match &subscription.error {
        None => Ok(()),
        Some(error) => Err(Property::Feed.report(
            subscription.ended.unwrap_or(audit.time),
            None,
            format!("the feed of consumer {} ended with {error:?}", subscription.node),
        )),
    }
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
    fn new(
        history: &'a History,
        model: &Model,
        subscription: &SubscriptionRecord,
        range: &KeyRange,
    ) -> Self {
        let commits = model.commits.iter().rev().take_while(|(ts, _)| *ts > subscription.start_ts);
        let writes = commits.filter_map(|&(commit_ts, txn_index)| {
            let mutations = history.txns[txn_index].mutations.iter();
            let mutations: Vec<_> = mutations
                .filter(|mutation| {
                    range.contains(mutation.key()) && subscription.contains(mutation.key())
                })
                .collect();
            (!mutations.is_empty()).then_some(ExpectedWrite { commit_ts, txn_index, mutations })
        });
        Self(writes.collect())
    }

    fn accept_write(&mut self, write: &CommittedWrite) -> Result<(), Mismatch> {
        match self.0.pop() {
            Some(expected)
                if expected.commit_ts == write.commit_ts
                    && Some(expected.txn_index) == decode_origin(&write.header.origin)
                    && expected.mutations.iter().copied().eq(&write.mutations) =>
            {
                Ok(())
            }
            expected => {
                let skipped = expected.as_ref().filter(|next| next.commit_ts < write.commit_ts);
                let mutation = skipped.map(|next| next.mutations[0]).or(write.mutations.first());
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
