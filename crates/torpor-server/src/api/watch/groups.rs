//! Which watches share which feed.
//!
//! A feed's ranges are fixed, so new prefixes start a small *group* with its own feed. Groups then merge,
//! small ones at once and large ones rarely. The feed of a merged group starts at the lower resolved
//! timestamp, so it can repeat changes, and skips none.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedSender;
use torpor_proto::limits::{MAX_READ_KEYS, MAX_RESOLVED_LAG_MS};
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, Timestamp};

/// New prefixes wait for each other, since every feed's start costs a subscription at each of its stores.
const MIN_START_INTERVAL: Duration = Duration::from_millis(500);
/// A restart costs about as much for each prefix as a second feed costs in this time.
const MERGE_DELAY_PER_PREFIX: Duration = Duration::from_millis(1);
/// Above this count, groups that have not caught up merge too.
const MAX_SEPARATE_GROUPS: usize = 32;
/// A prefix counts once more for this many bytes, which keeps a group within a feed's limit on its bounds.
const BYTES_PER_WEIGHT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupId(u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    /// It has a key with the watch's prefix, and can have others.
    Write(Arc<CommittedWrite>),
    Stalled,
    Recovered(Timestamp),
    Failed(Error),
}

pub type NoticeSender = UnboundedSender<(WatchId, Notice)>;

type Watches = BTreeMap<WatchId, NoticeSender>;

#[derive(Default)]
struct Group {
    prefixes: HashMap<Key, Watches>,
    prefix_lengths: BTreeSet<usize>,
    weight: usize,
    /// The weight of the prefixes that the feed still covers, although they have no watch.
    removed_weight: usize,
    /// Every watch has been sent its changes up to this timestamp, or has them in its snapshot.
    resolved_ts: Timestamp,
    /// When the feed was started.
    start_time: Option<MonotonicTime>,
    has_advanced: bool,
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
    for (id, sender) in watches.into_iter().flatten() {
        // The call has ended, and its watches are being removed.
        let _ = sender.send((*id, notice.clone()));
    }
}

impl Group {
    fn insert_watches(&mut self, prefix: Key, watches: Watches) {
        self.weight += get_weight(&prefix);
        self.prefix_lengths.insert(prefix.len());
        self.prefixes.insert(prefix, watches);
    }

    /// A removed prefix can be the cause of a stall.
    fn needs_restart(&self) -> bool {
        self.removed_weight > if self.is_stalled { 0 } else { self.weight }
    }

    fn should_merge(&self, larger: &Self, now: MonotonicTime) -> bool {
        let delay = MERGE_DELAY_PER_PREFIX * larger.weight as u32;
        self.weight + larger.weight <= MAX_READ_KEYS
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

    /// The watch gets every change above any timestamp that is issued after this call. `issued_ts` was
    /// issued before it.
    pub fn add_watch(
        &mut self,
        prefix: Key,
        id: WatchId,
        sender: NoticeSender,
        issued_ts: Timestamp,
    ) {
        for group in self.groups.values_mut() {
            if let Some(watches) = group.prefixes.get_mut(&prefix) {
                if group.is_stalled {
                    let _ = sender.send((id, Notice::Stalled));
                }
                watches.insert(id, sender);
                return;
            }
        }
        let has_room = |group: &Group| {
            group.start_time.is_none() && group.weight + get_weight(&prefix) <= MAX_READ_KEYS
        };
        if !self.groups.values().next_back().is_some_and(has_room) {
            // Every later snapshot follows `issued_ts` too.
            self.insert_group(Group { resolved_ts: issued_ts, ..Group::default() });
        }
        let group = self.groups.values_mut().next_back().expect("the last group has room");
        group.insert_watches(prefix, Watches::from([(id, sender)]));
    }

    pub fn remove_watch(&mut self, prefix: &Key, id: WatchId) {
        self.groups.retain(|_, group| {
            let Some(watches) = group.prefixes.get_mut(prefix) else { return true };
            if watches.remove(&id).is_some() && watches.is_empty() {
                group.prefixes.remove(prefix);
                group.weight -= get_weight(prefix);
                group.removed_weight += group.start_time.map_or(0, |_| get_weight(prefix));
            }
            !group.prefixes.is_empty()
        });
    }

    pub fn deliver_write(&self, id: GroupId, write: Arc<CommittedWrite>) {
        let Some(group) = self.groups.get(&id) else { return };
        let mut matches = BTreeMap::new();
        for key in write.mutations.iter().map(|mutation| mutation.key()) {
            let lengths = group.prefix_lengths.range(..=key.len());
            matches
                .extend(lengths.filter_map(|length| group.prefixes.get_key_value(&key[..*length])));
        }
        send_notice(matches.into_values(), &Notice::Write(write));
    }

    pub fn advance_group(&mut self, id: GroupId, resolved_ts: Timestamp) {
        if let Some(group) = self.groups.get_mut(&id) {
            (group.resolved_ts, group.has_advanced) = (resolved_ts, true);
        }
    }

    pub fn fail_group(&mut self, id: GroupId, error: Error) {
        if let Some(group) = self.groups.remove(&id) {
            send_notice(group.prefixes.values(), &Notice::Failed(error));
        }
    }

    /// Reports the stalls, and regroups the prefixes. The caller stops the feeds of the groups that are gone.
    pub fn plan_feeds(&mut self, now: MonotonicTime, cluster_ms: u64) -> Vec<FeedPlan> {
        for group in self.groups.values_mut() {
            let is_stalled = cluster_ms > group.resolved_ts.physical_ms() + MAX_RESOLVED_LAG_MS;
            if std::mem::replace(&mut group.is_stalled, is_stalled) != is_stalled {
                let recovery = Notice::Recovered(group.resolved_ts);
                send_notice(
                    group.prefixes.values(),
                    if is_stalled { &Notice::Stalled } else { &recovery },
                );
            }
        }
        if now < self.next_start_time {
            return Vec::new();
        }
        if let Some(pair) = self.find_mergeable_pair(now) {
            self.replace_groups(&pair);
        }
        if let Some((&id, _)) = self.groups.iter().find(|(_, group)| group.needs_restart()) {
            self.replace_groups(&[id]);
        }
        let unstarted_groups = self.groups.iter_mut().filter(|(_, it)| it.start_time.is_none());
        let start_group = |(id, group): (&GroupId, &mut Group)| {
            (group.start_time, self.next_start_time) = (Some(now), now + MIN_START_INTERVAL);
            let ranges =
                group.prefixes.keys().map(|prefix| KeyRange::from_prefix(prefix)).collect();
            FeedPlan { group: *id, ranges, start_ts: group.resolved_ts }
        };
        unstarted_groups.map(start_group).collect()
    }

    /// A group that is behind stays separate, so that it delays no further watch.
    fn find_mergeable_pair(&self, now: MonotonicTime) -> Option<[GroupId; 2]> {
        let is_candidate = |group: &Group| {
            (group.has_advanced && !group.is_stalled) || self.groups.len() > MAX_SEPARATE_GROUPS
        };
        let mut candidates = Vec::from_iter(self.groups.iter().filter(|it| is_candidate(it.1)));
        candidates.sort_by_key(|(_, group)| group.weight);
        let pair = candidates.windows(2).find(|pair| pair[0].1.should_merge(pair[1].1, now))?;
        Some([*pair[0].0, *pair[1].0])
    }

    fn replace_groups(&mut self, ids: &[GroupId]) {
        let mut merged = Group { resolved_ts: Timestamp::MAX, ..Group::default() };
        for group in ids.iter().filter_map(|id| self.groups.remove(id)) {
            merged.resolved_ts = merged.resolved_ts.min(group.resolved_ts);
            merged.is_stalled |= group.is_stalled;
            for (prefix, watches) in group.prefixes {
                merged.insert_watches(prefix, watches);
            }
        }
        self.insert_group(merged);
    }

    fn insert_group(&mut self, group: Group) {
        self.created_count += 1;
        self.groups.insert(GroupId(self.created_count), group);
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

    impl Fixture {
        fn new() -> Self {
            let (sender, receiver) = unbounded_channel();
            Self { groups: WatchGroups::default(), sender, receiver, time_ms: 0 }
        }

        fn add_watch(&mut self, prefix: impl Into<Key>, id: u64) {
            let issued_ts = create_timestamp(self.time_ms);
            self.groups.add_watch(prefix.into(), WatchId(id), self.sender.clone(), issued_ts);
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

        fn take_notices(&mut self) -> Vec<(u64, Notice)> {
            let notices = std::iter::from_fn(|| self.receiver.try_recv().ok());
            notices.map(|(id, notice)| (id.0, notice)).collect()
        }
    }

    #[test]
    fn write_reaches_each_watch_of_a_matching_prefix_once() {
        let mut fixture = Fixture::new();
        for (id, prefix) in (0..).zip(["", "a", "a", "ab", "abc", "b"]) {
            fixture.add_watch(prefix, id);
        }
        let group = fixture.plan_after_ms(0)[0].group;
        let mutations = ["a", "ab"].map(|key| Mutation::Delete { key: key.into() });
        let write = CommittedWrite::new(Timestamp(1), Default::default(), mutations.into());
        fixture.groups.deliver_write(group, write.into());
        assert_eq!(Vec::from_iter(fixture.take_notices().iter().map(|it| it.0)), [0, 1, 2, 3]);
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
        assert_eq!(fixture.take_notices().iter().filter(|it| it.1 == Notice::Stalled).count(), 3);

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
        let recovery = Notice::Recovered(create_timestamp(5000));
        assert_eq!(fixture.take_notices().iter().filter(|it| it.1 == recovery).count(), 2);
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
