//! A pull lasts longer than the history retention, and its receiver then is the only survivor.

use torpor_feed::CreateFeedOptions;
use torpor_proto::txn::Mutation;
use torpor_proto::{KeyRange, Timestamp};
use torpor_sim::{ClusterConfig, FaultId, NodeSet, filters, get_key};

use crate::fixture::*;
use crate::log_only::recover_from_first_follower;

/// The first follower holds "old", and has missed "new".
struct LongPull {
    script: Script,
    missed_ts: Timestamp,
    cut: FaultId,
    pulls: FaultId,
}

impl LongPull {
    fn new() -> Self {
        let config = ClusterConfig {
            worker_counts: vec![2; 6],
            region_count: 2,
            ..create_collection_config()
        };
        let mut script = Script::new(config);
        let follower = script.followers[0];
        let cut = script.cut_links(follower, script.get_stores());
        let missed_ts = script.put_value("new");
        script.advance(3 * SECOND);
        let pulls = script.hold_messages(follower, NodeSet::ALL, SNAPSHOT_PULLS);
        Self { script, missed_ts, cut, pulls }
    }

    fn accept_offer(&mut self) {
        self.script.repair(self.cut);
        self.script.expect_message(SNAPSHOT_PULLS);
    }

    /// The follower receives its chunks after the retention, and nothing that follows its offer.
    fn assert_no_unreported_loss(mut self) {
        let script = &mut self.script;
        let (key, (leader, [follower, _])) = (script.key.clone(), script.get_roles());
        for filter in [filters::APPENDS, filters::SNAPSHOT_OFFERS] {
            script.hold_messages(leader, follower, filter);
        }
        script.advance(15 * SECOND);
        script.repair(self.pulls);
        script.expect_message(filters::SNAPSHOT_CHUNKS);
        script.advance(SECOND);

        let report = recover_from_first_follower(script);
        let mut spans = report.gaps.iter().flat_map(|gap| &gap.spans);
        match spans.find(|span| span.range.contains(&key)) {
            None => assert!(report.refused_regions.iter().any(|it| it.id == REGION), "{report:?}"),
            Some(span) => {
                let is_stale = script.get(&key, follower).unwrap().is_some_and(|it| it == "old");
                assert!(
                    !is_stale || span.from_ts < self.missed_ts,
                    "a lost write precedes {span:?}"
                );
            }
        }
    }
}

#[test]
fn gap_covers_a_write_whose_later_deletion_was_collected() {
    let mut pull = LongPull::new();
    pull.accept_offer();
    pull.script.delete_key(pull.script.key.clone());
    pull.assert_no_unreported_loss();
}

#[test]
fn gap_covers_a_write_whose_locked_deletion_was_collected() {
    let mut pull = LongPull::new();
    let script = &mut pull.script;
    let (client, mut draft) = (script.consumer, create_draft(&[get_key(NEXT_REGION, 0)], "other"));
    draft.mutations.insert(0, Mutation::Delete { key: script.key.clone() });
    let decisions = script.hold_all_messages(filters::DECISION_REPLIES);
    let commit = script.spawn(client, async |session| session.commit(draft).await);
    script.expect_message(filters::DECISION_REPLIES);
    // The offer's newest commit follows the deletion's.
    script.put(&get_key(REGION, 1), "later").unwrap();
    pull.accept_offer();
    assert_eq!(pull.script.get_status(REGION, pull.script.leader).lock_count, 1);
    pull.script.repair(decisions);
    pull.script.wait_for_commit(commit);
    // A decision is collected only once later ones have filled its page.
    for _ in 0..256 {
        let commit = pull.script.start_cross_region_commit();
        pull.script.wait_for_commit(commit);
    }
    pull.assert_no_unreported_loss();
}

#[test]
fn gap_covers_a_write_that_was_collected_by_a_range_safe_point() {
    let mut pull = LongPull::new();
    let (client, mut options) = (pull.script.consumer, CreateFeedOptions::default());
    options.definition.ranges = vec![KeyRange::from_key(&get_key(NEXT_REGION, 0))];
    let creation = pull.script.execute(client, async |session| {
        session.get_feed_client().create_feed("late", options, None, SECOND).await
    });
    creation.unwrap();
    pull.accept_offer();
    pull.script.put_value("newer");
    pull.assert_no_unreported_loss();
}
