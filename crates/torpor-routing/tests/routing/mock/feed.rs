//! The store's side of the feed protocol. It takes the liberties that the protocol allows, at random.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use torpor_proto::feed::{FeedBatch, FeedFrame, FeedPoll, GroupId, SubscriptionId};
use torpor_proto::request::{Reply, Response};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Epoch, Error, KeyRange, NodeId, RegionId, Timestamp};

use super::Model;
use super::store::STORES;

#[derive(Default)]
pub struct FeedModel {
    /// By store and leader.
    watermarks: BTreeMap<(NodeId, NodeId), Timestamp>,
    /// By store, worker and ID.
    pub subscriptions: BTreeMap<(NodeId, usize, SubscriptionId), Subscription>,
    /// These refuse every new subscription.
    pub full_stores: Vec<NodeId>,
    /// A region subscribed below this timestamp is dropped with `TooOld`.
    pub collection_ts: Timestamp,
    /// How often a batch is cut short, or an idle region stays outside its group.
    pub disorder_probability: f64,
    /// The highest commit timestamp that has been sent.
    pub highest_sent_ts: Timestamp,
}

#[derive(Default)]
pub struct Subscription {
    next_sequence: u64,
    ranges: Vec<KeyRange>,
    cursors: BTreeMap<RegionId, Cursor>,
}

struct Cursor {
    epoch: Epoch,
    sent_ts: Timestamp,
    group: Option<GroupId>,
}

impl Model {
    pub fn run_round(&mut self, down_stores: &BTreeSet<NodeId>) {
        let round_ts = self.issue_timestamp();
        let stores = STORES.map(NodeId).into_iter().filter(|store| !down_stores.contains(store));
        for store in stores.clone() {
            self.feed.watermarks.extend(stores.clone().map(|leader| ((store, leader), round_ts)));
        }
    }

    pub fn serve_poll(&mut self, store: NodeId, worker_index: usize, poll: FeedPoll) -> Reply {
        if poll.sequence == 0 && self.feed.full_stores.contains(&store) {
            return Err(Error::Overloaded("the store is full".into()));
        }
        let key = (store, worker_index, poll.subscription);
        let mut subscription = self.feed.subscriptions.remove(&key).unwrap_or_default();
        if poll.sequence != subscription.next_sequence {
            return Err(Error::Unavailable("the subscription has expired".into()));
        }
        subscription.next_sequence += 1;
        subscription.ranges.extend(poll.ranges);
        subscription.cursors.retain(|region, _| !poll.removed.contains(region));
        for added in poll.added {
            let cursor = Cursor { epoch: added.epoch, sent_ts: added.from, group: None };
            assert!(subscription.cursors.insert(added.region, cursor).is_none(), "added twice");
        }
        let mut frame = FeedFrame::default();
        let Subscription { cursors, ranges, .. } = &mut subscription;
        cursors.retain(|&region, cursor| {
            let source = (store, worker_index, region);
            let result = self.advance_cursor(source, cursor, ranges, poll.ceiling, &mut frame);
            result.map_err(|error| frame.dropped.push((region, error))).is_ok()
        });
        frame.groups.sort();
        frame.groups.dedup();
        self.feed.subscriptions.insert(key, subscription);
        Ok(Response::Feed(frame.into()))
    }

    fn advance_cursor(
        &mut self,
        (store, worker_index, region): (NodeId, usize, RegionId),
        cursor: &mut Cursor,
        ranges: &[KeyRange],
        ceiling: Timestamp,
        frame: &mut FeedFrame,
    ) -> Result<(), Error> {
        let descriptor = self.find_replica(store, region).filter(|it| it.epoch == cursor.epoch);
        let descriptor = descriptor.ok_or(Error::StaleRoute(region))?;
        let (leader, from) = (descriptor.voters[0].store, cursor.sent_ts);
        if from < self.feed.collection_ts {
            return Err(Error::TooOld(format!("timestamp {from} has been collected")));
        }
        let watermark = self.feed.watermarks.get(&(store, leader)).copied().unwrap_or_default();
        frame.newest_ts = frame.newest_ts.max(watermark);
        let mut writes = self.list_writes(&descriptor.range, ranges, from, watermark);
        let is_disordered = self.rng.random_bool(self.feed.disorder_probability);
        if writes.is_empty() && !is_disordered {
            let group = GroupId(leader.0 * 2 + worker_index as u32);
            if cursor.group.replace(group) != Some(group) {
                frame.joined.push((group, vec![region]));
            }
            frame.groups.push((group, watermark));
            cursor.sent_ts = from.max(watermark);
            return Ok(());
        }
        let mut to = if writes.is_empty() { watermark } else { watermark.min(ceiling) }.max(from);
        writes.retain(|write| write.commit_ts <= to);
        if is_disordered && writes.len() > 1 {
            writes.truncate(writes.len() / 2);
            (to, frame.has_more) = (writes[writes.len() - 1].commit_ts, true);
        }
        let last_ts = writes.last().map(|write| write.commit_ts).unwrap_or_default();
        self.feed.highest_sent_ts = self.feed.highest_sent_ts.max(last_ts);
        frame.batches.push(FeedBatch { region, from, to, writes });
        (cursor.sent_ts, cursor.group) = (to, None);
        Ok(())
    }

    /// Lists the writes in `(from, to]`, narrowed to the keys in both `region_range` and `ranges`.
    pub fn list_writes(
        &self,
        region_range: &KeyRange,
        ranges: &[KeyRange],
        from: Timestamp,
        to: Timestamp,
    ) -> Vec<Arc<CommittedWrite>> {
        let writes = &self.writes[self.writes.partition_point(|write| write.commit_ts <= from)..];
        let is_selected =
            |key: &[u8]| region_range.contains(key) && ranges.iter().any(|r| r.contains(key));
        (writes.iter().take_while(|write| write.commit_ts <= to))
            .filter(|write| write.mutations.iter().any(|mutation| is_selected(mutation.key())))
            .map(|write| {
                let mut write = write.clone();
                write.mutations.retain(|mutation| is_selected(mutation.key()));
                Arc::new(write)
            })
            .collect()
    }
}
