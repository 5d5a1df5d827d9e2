//! P3: a region's resolved timestamp never moves backward, and no write ever commits at or below a
//! resolved timestamp already published.

use rustc_hash::FxHashSet;
use torpor_proto::Timestamp;

use super::model::Model;
use super::spans::Spans;
use super::{CheckResult, Property};
use crate::history::{FeedRecord, History, Moment, SubscriptionRecord};

pub(super) fn check_resolved_safety(history: &History, model: &Model) -> CheckResult {
    for subscription in &history.subscriptions {
        let publications = collect_publications(history, &model.spans, subscription)?;
        check_no_late_commit(history, model, subscription, &publications)?;
    }
    Ok(())
}

/// For each span, the ascending values that one subscription published.
type Publications = Vec<Vec<(Moment, Timestamp)>>;

fn collect_publications(
    history: &History,
    spans: &Spans,
    subscription: &SubscriptionRecord,
) -> Result<Publications, super::Violation> {
    let mut publications: Publications = vec![Vec::new(); spans.len()];
    let mut span_values = vec![subscription.start_ts; spans.len()];
    let mut minimum = [subscription.start_ts];
    for (moment, event) in &subscription.events {
        let (span_indexes, previous_values, resolved_ts) = match event {
            FeedRecord::Write(_) => continue,
            FeedRecord::Resolved(ts) => (0..spans.len(), &mut minimum[..], *ts),
            FeedRecord::RangeResolved(range, ts) => {
                let indexes = spans.find_indexes(range);
                (indexes.clone(), &mut span_values[indexes], *ts)
            }
        };
        // A region's range can extend beyond the subscription, and its value says nothing there.
        let is_subscribed = |index: usize| {
            matches!(event, FeedRecord::Resolved(_)) || subscription.overlaps(&spans[index])
        };
        let mut previous = previous_values.iter().zip(span_indexes.clone());
        if let Some((previous_ts, _)) =
            previous.find(|(ts, index)| **ts > resolved_ts && is_subscribed(*index))
        {
            let message =
                format!("consumer {} saw {event:?} after {previous_ts:?}", subscription.node);
            let region =
                history.regions.find_owner(&spans[span_indexes.start].start, moment.time).id;
            return Err(Property::ResolvedSafety.report(moment.time, region, message));
        }
        previous_values.fill(resolved_ts);
        for values in &mut publications[span_indexes] {
            if values.last().is_none_or(|(_, last_ts)| *last_ts < resolved_ts) {
                values.push((*moment, resolved_ts));
            }
        }
    }
    Ok(publications)
}

/// A write that committed before the publication of a value that covers it was sent before that
/// moment, and the subscription delivered it before that moment.
fn check_no_late_commit(
    history: &History,
    model: &Model,
    subscription: &SubscriptionRecord,
    publications: &Publications,
) -> CheckResult {
    let find_publication = |span_index: usize, commit_ts: Timestamp| {
        let values = &publications[span_index];
        values.get(values.partition_point(|(_, resolved_ts)| *resolved_ts < commit_ts)).copied()
    };
    let mut delivered_in_time = FxHashSet::default();
    for (moment, event) in &subscription.events {
        let FeedRecord::Write(write) = event else { continue };
        for key in write.mutations.iter().map(|mutation| mutation.key()) {
            let publication = find_publication(model.spans.find_index(key), write.commit_ts);
            if publication.is_none_or(|(published, _)| *moment < published) {
                delivered_in_time.insert((write.commit_ts, key));
            }
        }
    }
    for &(commit_ts, txn_index) in &model.commits {
        let txn = &history.txns[txn_index];
        let keys = txn.mutations.iter().map(|mutation| mutation.key());
        for key in keys.filter(|key| subscription.contains(key)) {
            let span_index = model.spans.find_index(key);
            let Some((published, resolved_ts)) = find_publication(span_index, commit_ts) else {
                continue;
            };
            let is_due = commit_ts > subscription.start_ts;
            if published < txn.invoked || (is_due && !delivered_in_time.contains(&(commit_ts, key)))
            {
                let message = format!(
                    "consumer {} received resolved timestamp {resolved_ts:?} before the write of \
                     txn {txn_index} to {key:?} at commit_ts {commit_ts:?}",
                    subscription.node
                );
                let region = history.regions.find_owner(key, published.time).id;
                return Err(Property::ResolvedSafety.report(published.time, region, message));
            }
        }
    }
    Ok(())
}
