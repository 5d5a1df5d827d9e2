//! Which watches share which feed.
//!
//! A feed's ranges are fixed, so new prefixes start a small *group* with its own feed. Groups then merge,
//! small ones at once and large ones rarely. The feed of a merged group starts at the lower resolved
//! timestamp, so it can repeat changes, and skips none.
//!
//! Each watch has been told whether its group is stalled, so only groups that agree on that merge.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedSender;
use torpor_proto::limits::{MAX_READ_KEYS, MAX_RESOLVED_LAG_MS};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, Timestamp};

use super::change::SharedChange;
use super::prefix_index::PrefixIndex;

/// New prefixes wait for each other, since every feed's start costs a subscription at each of its stores.
const MIN_START_INTERVAL: Duration = Duration::from_millis(500);
/// A restart costs about as much for each prefix as a second feed costs in this time.
const MERGE_DELAY_PER_PREFIX: Duration = Duration::from_millis(1);
/// Above this count, stalled groups merge with each other.
const MAX_STALLED_GROUPS: usize = 32;
/// Between the snapshots of a new group, whose feed starts at the oldest.
const MAX_SNAPSHOT_SPREAD_MS: u64 = 1500;
/// A prefix counts once more for this many bytes, which keeps a group within a feed's limit on its bounds.
const BYTES_PER_WEIGHT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupId(u64);

#[derive(Clone, Debug)]
pub enum Notice {
    Change(Arc<SharedChange>),
    Stalled,
    Recovered(Timestamp),
    Failed(Error),
}

pub type NoticeSender = UnboundedSender<(WatchId, Notice)>;

struct Subscriber {
    sender: NoticeSender,
    snapshot_ts: Timestamp,
}

type Watches = BTreeMap<WatchId, Subscriber>;

#[derive(Default)]
struct Group {
    prefixes: HashMap<Key, Watches>,
    /// The prefixes with which the feed was started.
    index: PrefixIndex,
    weight: usize,
    /// The weight of the prefixes that the feed still covers, although they have no watch.
    removed_weight: usize,
    /// Every watch has been sent its changes up to this timestamp, or has them in its snapshot.
    resolved_ts: Timestamp,
    /// The running feed's start, or its latest change. It passes on every change above this.
    delivered_ts: Timestamp,
    /// The latest snapshot of the watches that joined before the start of a feed.
    formation_ts: Timestamp,
    /// When the feed was started.
    start_time: Option<MonotonicTime>,
    is_stalled: bool,
}

/// A feed that the caller must start.
pub struct FeedPlan {
    pub group: GroupId,
    pub ranges: Vec<KeyRange>,
    pub start_ts: Timestamp,
}

#[derive(Default)]
pub struct WatchGroups {
    groups: BTreeMap<GroupId, Group>,
    created_count: u64,
    next_start_time: MonotonicTime,
}

fn get_weight(prefix: &[u8]) -> usize {
    1 + prefix.len() / BYTES_PER_WEIGHT
}

fn send_notice<'a>(watches: impl IntoIterator<Item = &'a Watches>, notice: &Notice) {
    for (id, Subscriber { sender, .. }) in watches.into_iter().flatten() {
        // The call has ended, and its watches are being removed.
        let _ = sender.send((*id, notice.clone()));
    }
}

impl Group {
    fn insert_watches(&mut self, prefix: Key, watches: Watches) {
        if !self.prefixes.contains_key(&prefix) {
            self.weight += get_weight(&prefix);
        }
        self.prefixes.entry(prefix).or_default().extend(watches);
    }

    fn can_join(&self, prefix: &Key, snapshot_ts: Timestamp) -> bool {
        let has_prefix = self.prefixes.contains_key(prefix);
        if self.is_stalled {
            return false;
        }
        if self.start_time.is_some() {
            return has_prefix && self.delivered_ts <= snapshot_ts;
        }
        let spread_ms = self.formation_ts.max(snapshot_ts).physical_ms()
            - self.resolved_ts.min(snapshot_ts).physical_ms();
        spread_ms <= MAX_SNAPSHOT_SPREAD_MS
            && (has_prefix || self.weight + get_weight(prefix) <= MAX_READ_KEYS)
    }

    fn record_removal(&mut self, prefix: &Key) {
        self.weight -= get_weight(prefix);
        self.removed_weight += self.start_time.map_or(0, |_| get_weight(prefix));
    }

    /// Removes the watches that joined the running feed after its last progress.
    fn take_late_watches(&mut self) -> Vec<(Key, WatchId, Subscriber)> {
        let (max_ts, mut late_watches) = (self.resolved_ts.max(self.formation_ts), Vec::new());
        for (prefix, watches) in &mut self.prefixes {
            let removed_watches = watches.extract_if(.., |_, it| it.snapshot_ts > max_ts);
            late_watches.extend(removed_watches.map(|(id, it)| (prefix.clone(), id, it)));
        }
        for (prefix, _) in Vec::from_iter(self.prefixes.extract_if(|_, it| it.is_empty())) {
            self.record_removal(&prefix);
        }
        late_watches
    }

    /// A removed prefix can be the cause of a stall.
    fn needs_restart(&self) -> bool {
        self.removed_weight > if self.is_stalled { 0 } else { self.weight }
    }

    fn should_merge(&self, larger: &Self, now: MonotonicTime) -> bool {
        let delay = MERGE_DELAY_PER_PREFIX * larger.weight as u32;
        // A feed that has not passed the snapshots of the other group may have stopped before them.
        let has_progress =
            self.resolved_ts.min(larger.resolved_ts) > self.formation_ts.max(larger.formation_ts);
        (self.is_stalled || has_progress)
            && self.weight + larger.weight <= MAX_READ_KEYS
            && (2 * self.weight >= larger.weight
                || self.start_time.is_some_and(|time| now - time >= delay))
    }
}

impl WatchGroups {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn has_group(&self, id: GroupId) -> bool {
        self.groups.contains_key(&id)
    }

    /// The watch gets every change above `snapshot_ts`.
    pub fn add_watch(
        &mut self,
        prefix: Key,
        id: WatchId,
        sender: NoticeSender,
        snapshot_ts: Timestamp,
    ) {
        // The running feeds come first.
        let found_group = self.groups.iter().find(|(_, it)| it.can_join(&prefix, snapshot_ts));
        let group_id = match found_group {
            Some((group_id, _)) => *group_id,
            None => self.insert_group(Group { resolved_ts: snapshot_ts, ..Group::default() }),
        };
        let group = self.groups.get_mut(&group_id).expect("it has been found or inserted");
        if group.start_time.is_none() {
            group.resolved_ts = group.resolved_ts.min(snapshot_ts);
            group.formation_ts = group.formation_ts.max(snapshot_ts);
        }
        group.insert_watches(prefix, Watches::from([(id, Subscriber { sender, snapshot_ts })]));
    }

    pub fn remove_watch(&mut self, prefix: &Key, id: WatchId) {
        self.groups.retain(|_, group| {
            let Some(watches) = group.prefixes.get_mut(prefix) else { return true };
            if watches.remove(&id).is_some() && watches.is_empty() {
                group.prefixes.remove(prefix);
                group.record_removal(prefix);
            }
            !group.prefixes.is_empty()
        });
    }

    pub fn deliver_write(&mut self, id: GroupId, write: Arc<CommittedWrite>) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        group.delivered_ts = write.commit_ts;
        for prefix in group.index.find_prefixes(write.mutations.iter().map(|it| it.key())) {
            let notice = Notice::Change(SharedChange::new(write.clone(), prefix.clone()));
            send_notice(group.prefixes.get(prefix), &notice);
        }
    }

    pub fn advance_group(&mut self, id: GroupId, resolved_ts: Timestamp) {
        if let Some(group) = self.groups.get_mut(&id) {
            group.resolved_ts = resolved_ts;
        }
    }

    pub fn fail_group(&mut self, id: GroupId, error: Error) {
        if let Some(group) = self.groups.remove(&id) {
            send_notice(group.prefixes.values(), &Notice::Failed(error));
        }
    }

    /// Reports the stalls, and regroups the prefixes. The caller stops the feeds of the groups that are gone.
    pub fn plan_feeds(&mut self, now: MonotonicTime, cluster_ms: u64) -> Vec<FeedPlan> {
        let mut late_watches = Vec::new();
        for group in self.groups.values_mut() {
            let is_stalled = cluster_ms > group.resolved_ts.physical_ms() + MAX_RESOLVED_LAG_MS;
            if std::mem::replace(&mut group.is_stalled, is_stalled) != is_stalled {
                if is_stalled {
                    late_watches.append(&mut group.take_late_watches());
                }
                let recovery = Notice::Recovered(group.resolved_ts);
                send_notice(
                    group.prefixes.values(),
                    if is_stalled { &Notice::Stalled } else { &recovery },
                );
            }
        }
        self.groups.retain(|_, group| !group.prefixes.is_empty());
        for (prefix, id, Subscriber { sender, snapshot_ts }) in late_watches {
            self.add_watch(prefix, id, sender, snapshot_ts);
        }
        if now < self.next_start_time {
            return Vec::new();
        }
        for is_stalled in [false, true] {
            while let Some(pair) = self.find_mergeable_pair(is_stalled, now) {
                self.replace_groups(&pair);
            }
        }
        if let Some((&id, _)) = self.groups.iter().find(|(_, group)| group.needs_restart()) {
            self.replace_groups(&[id]);
        }
        let unstarted_groups = self.groups.iter_mut().filter(|(_, it)| it.start_time.is_none());
        let start_group = |(id, group): (&GroupId, &mut Group)| {
            (group.start_time, self.next_start_time) = (Some(now), now + MIN_START_INTERVAL);
            group.delivered_ts = group.resolved_ts;
            group.index = PrefixIndex::new(group.prefixes.keys().cloned());
            let ranges =
                group.prefixes.keys().map(|prefix| KeyRange::from_prefix(prefix)).collect();
            FeedPlan { group: *id, ranges, start_ts: group.resolved_ts }
        };
        unstarted_groups.map(start_group).collect()
    }

    /// A group that is behind never merges with a current one, so that it delays no further watch.
    fn find_mergeable_pair(&self, is_stalled: bool, now: MonotonicTime) -> Option<[GroupId; 2]> {
        let is_candidate = |group: &Group| match is_stalled {
            true => group.is_stalled,
            false => !group.is_stalled && group.resolved_ts > group.formation_ts,
        };
        let mut candidates = Vec::from_iter(self.groups.iter().filter(|it| is_candidate(it.1)));
        if is_stalled && candidates.len() <= MAX_STALLED_GROUPS {
            return None;
        }
        candidates.sort_by_key(|(_, group)| group.weight);
        let pair = candidates.windows(2).find(|pair| pair[0].1.should_merge(pair[1].1, now))?;
        Some([*pair[0].0, *pair[1].0])
    }

    fn replace_groups(&mut self, ids: &[GroupId]) {
        let mut merged = Group { resolved_ts: Timestamp::MAX, ..Group::default() };
        for group in ids.iter().filter_map(|id| self.groups.remove(id)) {
            merged.resolved_ts = merged.resolved_ts.min(group.resolved_ts);
            merged.formation_ts = merged.formation_ts.max(group.formation_ts);
            merged.is_stalled = group.is_stalled;
            for (prefix, watches) in group.prefixes {
                merged.insert_watches(prefix, watches);
            }
        }
        self.insert_group(merged);
    }

    fn insert_group(&mut self, group: Group) -> GroupId {
        self.created_count += 1;
        self.groups.insert(GroupId(self.created_count), group);
        GroupId(self.created_count)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
    use torpor_proto::txn::Mutation;

    use super::*;

    struct Fixture {
        groups: WatchGroups,
        sender: NoticeSender,
        receiver: UnboundedReceiver<(WatchId, Notice)>,
        time_ms: u64,
    }

    fn create_timestamp(time_ms: u64) -> Timestamp {
        Timestamp(time_ms << 18)
    }

    fn is_stall(notice: &Notice) -> bool {
        matches!(notice, Notice::Stalled)
    }

    impl Fixture {
        fn new() -> Self {
            let (sender, receiver) = unbounded_channel();
            Self { groups: WatchGroups::default(), sender, receiver, time_ms: 0 }
        }

        fn add_watch(&mut self, prefix: impl Into<Key>, id: u64) {
            self.add_watch_at_ms(prefix, id, self.time_ms);
        }

        fn add_watch_at_ms(&mut self, prefix: impl Into<Key>, id: u64, snapshot_ms: u64) {
            let snapshot_ts = create_timestamp(snapshot_ms);
            self.groups.add_watch(prefix.into(), WatchId(id), self.sender.clone(), snapshot_ts);
        }

        fn deliver_write(&mut self, group: GroupId, keys: &[&'static str], commit_ms: u64) {
            let mutations = keys.iter().map(|key| Mutation::Delete { key: Key::from(*key) });
            let commit_ts = create_timestamp(commit_ms);
            let write = CommittedWrite::new(commit_ts, Default::default(), mutations.collect());
            self.groups.deliver_write(group, write.into());
        }

        fn plan_after_ms(&mut self, duration_ms: u64) -> Vec<FeedPlan> {
            self.time_ms += duration_ms;
            self.groups.plan_feeds(MonotonicTime(1000 * self.time_ms), self.time_ms)
        }

        fn advance_started_groups(&mut self) {
            let started_groups = self.groups.groups.iter().filter(|it| it.1.start_time.is_some());
            for id in Vec::from_iter(started_groups.map(|it| *it.0)) {
                self.groups.advance_group(id, create_timestamp(self.time_ms));
            }
        }

        /// Takes all notices, and returns the ascending IDs of those that match.
        fn take_notified_ids(&mut self, predicate: impl Fn(&Notice) -> bool) -> Vec<u64> {
            let notices = std::iter::from_fn(|| self.receiver.try_recv().ok());
            let mut ids = Vec::from_iter(notices.filter(|it| predicate(&it.1)).map(|it| it.0.0));
            ids.sort();
            ids
        }
    }

    #[test]
    fn write_reaches_each_watch_of_a_matching_prefix_once() {
        let mut fixture = Fixture::new();
        for (id, prefix) in (0..).zip(["", "a", "a", "ab", "abc", "b"]) {
            fixture.add_watch(prefix, id);
        }
        let group = fixture.plan_after_ms(0)[0].group;
        fixture.deliver_write(group, &["a", "ab"], 1);
        assert_eq!(fixture.take_notified_ids(|_| true), [0, 1, 2, 3]);
    }

    /// Hashing each key for each length would read 600 GB.
    #[test]
    fn long_keys_are_not_compared_with_each_prefix_length() {
        let mut fixture = Fixture::new();
        (0..3000).for_each(|id| fixture.add_watch("x".repeat(1000 + id) + "a", id as u64));
        let group = fixture.plan_after_ms(0)[0].group;
        let create_key = |index| Key::from(format!("{}{index:05}", "x".repeat(4000)));
        let mutations = (0..2000).map(|index| Mutation::Delete { key: create_key(index) });
        let write = CommittedWrite::new(Timestamp(1), Default::default(), mutations.collect());
        let (write, start_time) = (Arc::new(write), std::time::Instant::now());
        for _ in 0..40 {
            fixture.groups.deliver_write(group, write.clone());
            assert!(start_time.elapsed() < Duration::from_secs(30));
        }
        assert!(fixture.take_notified_ids(|_| true).is_empty());
    }

    #[test]
    fn watch_joins_no_feed_that_has_passed_a_change_above_its_snapshot() {
        let mut fixture = Fixture::new();
        fixture.add_watch_at_ms("a", 0, 100);
        let group = fixture.plan_after_ms(100)[0].group;
        fixture.add_watch_at_ms("a", 1, 50);
        fixture.deliver_write(group, &["a"], 300);
        fixture.add_watch_at_ms("a", 2, 200);
        fixture.add_watch_at_ms("a", 3, 300);
        fixture.deliver_write(group, &["a"], 400);
        assert_eq!(fixture.take_notified_ids(|_| true), [0, 0, 3]);
        assert_eq!(fixture.plan_after_ms(500)[0].start_ts, create_timestamp(50));
    }

    #[test]
    fn current_group_joins_none_of_many_stalled_ones() {
        let mut fixture = Fixture::new();
        fixture.add_watch("open", 0);
        let current_group = fixture.plan_after_ms(0)[0].group;
        for id in 1..100 {
            fixture.add_watch(format!("closed/{id}"), id);
            fixture.groups.advance_group(current_group, create_timestamp(fixture.time_ms));
            fixture.plan_after_ms(500);
            assert!(fixture.groups.has_group(current_group), "id {id}");
        }
        fixture.groups.advance_group(current_group, create_timestamp(fixture.time_ms + 4000));
        fixture.plan_after_ms(4000);
        assert_eq!(fixture.take_notified_ids(is_stall), Vec::from_iter(1..100));
        assert!(fixture.groups.groups.len() < MAX_STALLED_GROUPS + 10);
    }

    #[test]
    fn watches_that_follow_the_last_progress_of_a_feed_get_another() {
        let mut fixture = Fixture::new();
        fixture.add_watch("closed", 0);
        fixture.add_watch("open", 1);
        let stopped_group = fixture.plan_after_ms(500)[0].group;
        fixture.advance_started_groups();
        fixture.plan_after_ms(1000);
        // The stall is not reported yet. One watch joins the stopped feed, and the other's must not merge.
        fixture.add_watch("open", 2);
        fixture.add_watch("other", 3);
        let other_group = fixture.plan_after_ms(500)[0].group;
        fixture.groups.advance_group(other_group, create_timestamp(2000));
        assert!(fixture.plan_after_ms(500).is_empty());
        let plans = fixture.plan_after_ms(1500);
        assert_eq!(fixture.take_notified_ids(is_stall), [0, 1]);
        assert_eq!(plans[0].start_ts, create_timestamp(1500));

        fixture.add_watch("open", 4);
        fixture.deliver_write(stopped_group, &["open"], 4100);
        assert_eq!(fixture.take_notified_ids(|_| true), [1]);
        fixture.deliver_write(plans[0].group, &["open"], 4100);
        assert_eq!(fixture.take_notified_ids(|_| true), [2, 4]);
    }

    #[test]
    fn merged_feed_starts_at_the_lower_resolved_timestamp() {
        let mut fixture = Fixture::new();
        let groups = [("a", 0), ("b", 1)].map(|(prefix, id)| {
            fixture.add_watch(prefix, id);
            fixture.plan_after_ms(500)[0].group
        });
        fixture.groups.advance_group(groups[0], create_timestamp(900));
        fixture.groups.advance_group(groups[1], create_timestamp(700));
        let plans = fixture.plan_after_ms(500);
        assert_eq!((plans[0].ranges.len(), plans[0].start_ts), (2, create_timestamp(700)));
        assert!(!groups.iter().any(|group| fixture.groups.has_group(*group)));
    }

    #[test]
    fn steady_additions_restart_each_prefix_rarely_and_end_in_one_feed() {
        let (mut fixture, mut started_range_count) = (Fixture::new(), 0);
        for step in 0..1500 {
            for id in (step < 1000).then_some(9 * step..9 * step + 9).into_iter().flatten() {
                fixture.add_watch(format!("{id:05}"), id);
            }
            let plans = fixture.plan_after_ms(100);
            started_range_count += plans.iter().map(|plan| plan.ranges.len()).sum::<usize>();
            fixture.advance_started_groups();
            assert!(fixture.groups.groups.len() <= 8, "step {step}");
        }
        assert!(started_range_count < 30 * 9000, "{started_range_count} ranges were started");
        assert_eq!(fixture.groups.groups.len(), 1);
    }

    #[test]
    fn stalled_group_stays_separate_and_restarts_without_a_removed_prefix() {
        let mut fixture = Fixture::new();
        (0..3).for_each(|id| fixture.add_watch(id.to_string(), id));
        let stalled_group = fixture.plan_after_ms(0)[0].group;
        fixture.advance_started_groups();
        fixture.plan_after_ms(4000);
        assert_eq!(fixture.take_notified_ids(is_stall), [0, 1, 2]);

        (3..6).for_each(|id| fixture.add_watch(id.to_string(), id));
        let current_group = fixture.plan_after_ms(0)[0].group;
        fixture.groups.advance_group(current_group, create_timestamp(4000));
        assert!(fixture.plan_after_ms(500).is_empty());

        fixture.groups.remove_watch(&"0".into(), WatchId(0));
        let plans = fixture.plan_after_ms(500);
        assert_eq!((plans[0].ranges.len(), plans[0].start_ts), (2, Timestamp::ZERO));
        assert!(!fixture.groups.has_group(stalled_group));
        fixture.advance_started_groups();
        fixture.plan_after_ms(100);
        let is_recovery =
            |it: &_| matches!(it, Notice::Recovered(ts) if *ts == create_timestamp(5000));
        assert_eq!(fixture.take_notified_ids(is_recovery), [1, 2]);
    }

    #[test]
    fn no_feed_exceeds_the_limit_on_ranges() {
        let mut fixture = Fixture::new();
        (0..25_000).for_each(|id| fixture.add_watch(format!("{id:05}"), id));
        let mut range_counts = Vec::new();
        for _ in 0..100 {
            range_counts.extend(fixture.plan_after_ms(500).iter().map(|plan| plan.ranges.len()));
            fixture.advance_started_groups();
        }
        assert_eq!(range_counts, [10_000, 10_000, 5000]);
    }
}
