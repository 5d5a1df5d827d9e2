//! A snapshot chunk that decodes, but that no correct store sends.

use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::txn::Mutation;
use torpor_sim::{filters, get_key};

use crate::fixture::*;

#[test]
fn chunk_with_a_key_of_another_region_is_not_stored() {
    run_script(|script| {
        let (follower, foreign_key) = (script.followers[0], get_key(NEXT_REGION, 0));
        let cut = script.make_snapshot_necessary(follower);
        script.repair(cut);
        let (sent, mut message) =
            script.capture_message(filters::SNAPSHOT_CHUNKS, MAX_LAG).unwrap();
        let NodeMessage::Region(RegionMessage {
            body: RegionBody::SnapshotChunk { chunk: Some(chunk), .. },
            ..
        }) = &mut message
        else {
            panic!("{message:?} holds no chunk")
        };
        chunk.writes[0]
            .mutations
            .push(Mutation::Put { key: foreign_key.clone(), value: "foreign".into() });
        script.deliver_message(sent.from, follower, message);
        script.wait_until(2 * MAX_LAG, |script| !script.is_behind(follower));

        assert_eq!(script.get(&foreign_key, follower), Ok(None));
    });
}
