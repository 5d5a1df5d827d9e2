//! The regions of one subscription that follow groups.
//!
//! Every shard of a feed subscribes to every region. So a member costs its subscription only an entry
//! in a compressed bitmap, and the worker keeps its epoch once for all subscriptions.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;
use rustc_hash::FxHashMap;
use torpor_proto::feed::GroupId;
use torpor_proto::{Epoch, RegionId, Timestamp};

use crate::leader_check::Attachment;

/// A region with a further timestamp joins once the group has reached one of them.
const MAX_EARLY_TIMESTAMPS: usize = 16;

/// For each attached region that has joined a group, an epoch of its range. That range changes only
/// after the region has been detached from all subscriptions.
pub(super) type MemberEpochs = FxHashMap<RegionId, Epoch>;

struct Group {
    id: GroupId,
    member_count: usize,
    sent_ts: Timestamp,
    /// The members whose cursors are above `sent_ts`, by the cursor's timestamp.
    early_members: BTreeMap<Timestamp, RoaringTreemap>,
}

#[derive(Default)]
pub(super) struct Groups {
    /// The group of each is that of its attachment.
    members: RoaringTreemap,
    groups: BTreeMap<Attachment, Group>,
    created_count: u32,
}

impl Groups {
    /// Adds `region`, whose cursor is at `cursor_ts`, to the group of `attachment`, which has reached
    /// `watermark`. `get_id` maps a sequence number to the ID of a new group.
    pub fn try_add_member(
        &mut self,
        (region, cursor_ts): (RegionId, Timestamp),
        (attachment, watermark): (Attachment, Timestamp),
        get_id: impl FnOnce(u32) -> GroupId,
    ) -> Option<GroupId> {
        let group = self.groups.entry(attachment).or_insert_with(|| {
            self.created_count += 1;
            let (id, early_members) = (get_id(self.created_count), BTreeMap::new());
            Group { id, member_count: 0, sent_ts: Timestamp::ZERO, early_members }
        });
        if cursor_ts > watermark {
            let early_members = &mut group.early_members;
            if early_members.len() == MAX_EARLY_TIMESTAMPS
                && !early_members.contains_key(&cursor_ts)
            {
                return None;
            }
            early_members.entry(cursor_ts).or_default().insert(region.0);
        }
        group.member_count += 1;
        self.members.insert(region.0);
        Some(group.id)
    }

    pub fn has_member(&self, region: RegionId) -> bool {
        self.members.contains(region.0)
    }

    /// Returns the timestamp up to which `region` has been sent, if it was a member.
    pub fn remove_member(&mut self, region: RegionId, attachment: Attachment) -> Option<Timestamp> {
        if !self.members.remove(region.0) {
            return None;
        }
        let group = self.groups.get_mut(&attachment).expect("a member's attachment has a group");
        let mut early_members = group.early_members.iter_mut();
        let cursor_ts =
            early_members.find_map(|(ts, regions)| regions.remove(region.0).then_some(*ts));
        let sent_ts = cursor_ts.unwrap_or(group.sent_ts);
        // A session reset lowers the watermark and detaches every member, so no group's value falls.
        group.member_count -= 1;
        if group.member_count == 0 {
            self.groups.remove(&attachment);
        }
        Some(sent_ts)
    }

    pub fn list_groups(&self) -> impl Iterator<Item = (GroupId, Attachment)> {
        self.groups.iter().map(|(attachment, group)| (group.id, *attachment))
    }

    /// Sets each group to its watermark, and yields both. It must follow the additions of the same step.
    pub fn advance_groups(
        &mut self,
        get_watermark: impl Fn(Attachment) -> Timestamp,
    ) -> impl Iterator<Item = (GroupId, Timestamp)> {
        self.groups.iter_mut().map(move |(attachment, group)| {
            group.sent_ts = get_watermark(*attachment);
            group.early_members.retain(|cursor_ts, _| *cursor_ts > group.sent_ts);
            (group.id, group.sent_ts)
        })
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::NodeId;

    use super::*;

    const ATTACHMENT: Attachment = Attachment::Follower { leader: NodeId(4) };

    fn try_add_member(groups: &mut Groups, region: u64, cursor_ts: u64) -> bool {
        let member = (RegionId(region), Timestamp(cursor_ts));
        groups.try_add_member(member, (ATTACHMENT, Timestamp(10)), GroupId).is_some()
    }

    #[test]
    fn member_leaves_at_the_later_of_its_cursor_and_its_group() {
        let mut groups = Groups::default();
        for (region, cursor_ts) in [(1, 5), (2, 15), (3, 25)] {
            assert!(try_add_member(&mut groups, region, cursor_ts));
        }
        groups.advance_groups(|_| Timestamp(20)).for_each(drop);
        let results = [1, 2, 3, 3].map(|it| groups.remove_member(RegionId(it), ATTACHMENT));
        assert_eq!(results, [Some(20), Some(20), Some(25), None].map(|ts| ts.map(Timestamp)));
    }

    #[test]
    fn group_admits_a_bounded_number_of_later_timestamps() {
        let mut groups = Groups::default();
        let added_count = (11..100).filter(|ts| try_add_member(&mut groups, *ts, *ts)).count();
        assert_eq!(added_count, MAX_EARLY_TIMESTAMPS);
        assert!(try_add_member(&mut groups, 1, 10) && try_add_member(&mut groups, 2, 11));
    }
}
