//! The consumer of a named feed gets its frames, but cannot learn whether it is fenced.

use torpor_feed::FeedStart;
use torpor_proto::Error;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::request::Request;
use torpor_sim::{MessageFilter, NodeSet};

use crate::fixture::*;
use crate::rollbacks::{Consumer, create_named_feed};

const FEED_REQUESTS: MessageFilter = MessageFilter {
    name: "FEED_REQUESTS",
    matches: |message| matches!(message, NodeMessage::Request { request, .. } if is_feed_request(request)),
};

fn is_feed_request(request: &Request) -> bool {
    match request {
        Request::Placement(request) => matches!(**request, PlacementRequest::Feed(_)),
        Request::Forward { request, .. } => is_feed_request(request),
        _ => false,
    }
}

#[test]
fn consumer_delivers_nothing_while_it_cannot_confirm_its_session() {
    for has_successor in [false, true] {
        let script = &mut Script::new(Default::default());
        let options = create_named_feed(script);
        let consumer = Consumer::start(script, options.clone(), FeedStart::Now);
        script.advance(SECOND);
        let hold = script.hold_messages(script.consumer, NodeSet::ALL, FEED_REQUESTS);
        if has_successor {
            let client = script.get_clients()[0];
            script
                .execute(client, async |it| {
                    it.get_feed_client().subscribe(options, MAX_LAG).await.map(drop)
                })
                .unwrap();
        }
        script.advance(5 * SECOND);
        let commit_ts = script.put_value("new");
        script.advance(10 * SECOND);
        assert!(consumer.get_checkpoint().timestamp < commit_ts, "the stream has continued");
        script.repair(hold);
        script.advance(MAX_LAG);
        assert_eq!(matches!(consumer.get_error(), Some(Error::Fenced(_))), has_successor);
        assert_eq!(consumer.get_checkpoint().timestamp < commit_ts, has_successor);
    }
}
