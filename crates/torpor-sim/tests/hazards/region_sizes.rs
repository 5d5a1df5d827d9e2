//! The directory learns that a region's large rows were deleted, whichever leader has applied that.

use torpor_feed::CreateFeedOptions;
use torpor_proto::KeyRange;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::region::RegionAction;
use torpor_proto::txn::Mutation;
use torpor_sim::{TxnDraft, get_key};

use crate::fixture::*;

const ROW_COUNT: usize = 12;
/// A deletion counts as less than a quarter of this, and so causes no measurement by itself.
const ROW_BYTES: usize = 100_000;

fn get_store_bytes(script: &mut Script) -> u64 {
    let Ok(OperatorResponse::Nodes(list)) = script.operate(OperatorRequest::ListNodes) else {
        panic!("the nodes were not listed")
    };
    list.nodes.iter().map(|node| node.size_bytes).max().unwrap()
}

fn write_and_delete_rows(script: &mut Script) {
    let (client, keys) =
        (script.consumer, Vec::from_iter((1..=ROW_COUNT).map(|it| get_key(REGION, it))));
    let draft = create_draft(&keys, vec![1; ROW_BYTES]);
    script.execute(client, async |session| session.commit(draft).await).unwrap();
    script.advance(MAX_LAG);
    assert!(get_store_bytes(script) > (ROW_COUNT * ROW_BYTES) as u64);

    let mutations = keys.into_iter().map(|key| Mutation::Delete { key }).collect();
    let draft = TxnDraft { mutations, ..TxnDraft::default() };
    script.execute(client, async |session| session.commit(draft).await).unwrap();
}

/// Runs `interrupt` just after the deletion of every row.
fn assert_size_falls(interrupt: impl Fn(&mut Script)) {
    run_script_with_config(create_collection_config(), |script| {
        write_and_delete_rows(script);
        interrupt(script);
        script.advance(12 * SECOND);
        let size_bytes = get_store_bytes(script);
        assert!(size_bytes < ROW_BYTES as u64, "the size is {size_bytes}");
    });
}

#[test]
fn size_falls_after_a_transfer_of_the_leadership_at_any_step_of_the_lookup() {
    for delay_ms in [0, 200, 300, 400] {
        assert_size_falls(|script| {
            script.advance(delay_ms * MILLISECOND);
            script.send_action(REGION, RegionAction::PreferLeader(script.followers[0]));
            script.wait_for_new_leader(SECOND);
        });
    }
}

#[test]
fn size_falls_after_a_crash_of_the_leader() {
    assert_size_falls(|script| _ = script.cut_power(script.leader));
}

#[test]
fn size_falls_after_a_restart_of_every_store() {
    assert_size_falls(|script| {
        for store in script.get_stores().iter() {
            script.cut_power(store);
        }
        script.advance(SECOND);
        script.repair_all();
    });
}

fn create_stopped_feed(script: &mut Script, range: KeyRange) {
    let (client, mut options) = (script.consumer, CreateFeedOptions::default());
    options.definition.ranges = vec![range];
    let creation = script.execute(client, async |session| {
        session.get_feed_client().create_feed("billing", options, None, SECOND).await
    });
    creation.unwrap();
}

#[test]
fn size_falls_while_a_stopped_feed_holds_the_history_of_another_region() {
    run_script_with_config(create_collection_config(), |script| {
        let range = script.get_descriptor(NEXT_REGION).range;
        create_stopped_feed(script, range);
        write_and_delete_rows(script);
        script.advance(12 * SECOND);
        let size_bytes = get_store_bytes(script);
        assert!(size_bytes < ROW_BYTES as u64, "the size is {size_bytes}");
    });
}

#[test]
fn size_falls_only_after_the_drop_of_a_feed_that_holds_a_part_of_its_region() {
    run_script_with_config(create_collection_config(), |script| {
        create_stopped_feed(script, KeyRange::new(get_key(REGION, 2), get_key(REGION, 90)));
        write_and_delete_rows(script);
        script.advance(12 * SECOND);
        let size_bytes = get_store_bytes(script);
        assert!(size_bytes > ((ROW_COUNT - 1) * ROW_BYTES) as u64, "the size is {size_bytes}");

        let client = script.consumer;
        let result = script.execute(client, async |it| {
            it.get_feed_client().drop_feed("billing", None, SECOND).await
        });
        result.unwrap();
        script.advance(MAX_LAG);
        let size_bytes = get_store_bytes(script);
        assert!(size_bytes < ROW_BYTES as u64, "the size is {size_bytes}");
    });
}
