//! Stores that reach the placement service through other stores.

use std::time::Duration;

use torpor_feed::FeedClient;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::ToPlacement;
use torpor_proto::request::{Request, Response};
use torpor_proto::{NodeId, RegionId, Timestamp};
use torpor_routing::Network;
use torpor_sim::{Fault, Links, MessageFilter, NodeSet, filters};

use crate::fixture::*;

/// The first zone has six stores in two groups. The others of the first group are 7 and 10.
const GROUP_RELAY: NodeId = NodeId(4);
const OTHER_RELAY: NodeId = NodeId(13);
const STORE: NodeId = NodeId(7);
/// The timeout of one try, and a few ticks.
const ONE_RETRY_LATENCY: Duration = Duration::from_millis(200);

const TIMESTAMP_REQUESTS: MessageFilter = MessageFilter {
    name: "TIMESTAMP_REQUESTS",
    matches: |message| matches!(message, NodeMessage::ToPlacement(ToPlacement::Timestamps { .. })),
};

fn create_script() -> Script {
    Script::new(create_config(16, 6).with_placement_relays())
}

fn start_timestamp_loop(script: &mut Script, store: NodeId) -> std::rc::Rc<LoopStatistics> {
    script.start_loop(script.get_clients()[1], async move |session, _| {
        let network = session.get_router().get_network();
        matches!(
            network.call(store, Request::GetTimestamp, network.now() + SECOND).await,
            Ok(Ok(_))
        )
    })
}

/// Returns whether `STORE` asks one of `nodes` for timestamps within two seconds.
fn sends_requests_to(script: &mut Script, nodes: impl Into<NodeSet>) -> bool {
    let (nodes, deadline) = (nodes.into(), script.get_time() + 2 * SECOND);
    while script.get_time() < deadline {
        let request = script.expect_message(TIMESTAMP_REQUESTS);
        if request.from == STORE && nodes.contains(request.to) {
            return true;
        }
    }
    false
}

#[test]
fn failure_of_relays_costs_one_retry_and_the_store_returns_to_its_own() {
    for failed_relays in [GROUP_RELAY.into(), NodeSet::from(GROUP_RELAY) | OTHER_RELAY] {
        let mut script = create_script();
        let (members, statistics) =
            (script.get_members(), start_timestamp_loop(&mut script, STORE));
        assert!(!sends_requests_to(&mut script, members | OTHER_RELAY));

        failed_relays.iter().for_each(|relay| _ = script.inject(Fault::PauseProcess(relay)));
        script.advance(SECOND);
        let later_statistics = start_timestamp_loop(&mut script, STORE);
        if failed_relays.contains(OTHER_RELAY) {
            assert!(sends_requests_to(&mut script, members));
        } else {
            assert!(!sends_requests_to(&mut script, members));
        }
        script.advance(2 * SECOND);
        assert!(statistics.max_latency.get() < ONE_RETRY_LATENCY, "{:?}", statistics.max_latency);
        assert!(
            later_statistics.max_latency.get() < 40 * MILLISECOND,
            "{:?}",
            later_statistics.max_latency
        );

        script.repair_all();
        script.advance(2 * SECOND);
        assert!(!sends_requests_to(&mut script, members | OTHER_RELAY));
        script.run_checkers();
    }
}

#[test]
fn store_leaves_a_relay_that_is_slow_without_a_timeout() {
    let mut script = create_script();
    script.inject(Fault::DelayLinks(Links::between(STORE, GROUP_RELAY), 55 * MILLISECOND));
    script.advance(5 * SECOND);
    let statistics = start_timestamp_loop(&mut script, STORE);
    script.advance(5 * SECOND);
    assert!(statistics.max_latency.get() < 40 * MILLISECOND, "{:?}", statistics.max_latency);
    script.run_checkers();
}

#[test]
fn relay_gives_no_timestamp_while_the_members_do_not_answer() {
    let mut script = create_script();
    let members = script.get_members();
    let hold = script.hold_messages(members, NodeSet::ALL, filters::TIMESTAMP_REPLIES);
    let statistics = start_timestamp_loop(&mut script, STORE);
    script.advance(100 * MILLISECOND);
    assert_eq!(statistics.success_count.get(), 0, "the timestamp was issued before its request");
    script.repair(hold);
    script.wait_until(ONE_RETRY_LATENCY, |_| statistics.success_count.get() > 0);
    script.run_checkers();
}

#[test]
fn feed_is_managed_at_a_store_that_reaches_the_members_only_through_two_others() {
    let script = &mut Script::new(create_config(3, 1));
    let (first, [second, third]) = script.get_roles();
    let members = script.get_members();
    script.cut_links(first, members | third);
    script.cut_links(second, members);
    script.advance(MAX_LAG);
    let feed_counts = script.execute_at_store(first, async |session| {
        let (router, timeout) = (session.get_router(), 10 * SECOND);
        FeedClient::new(router).create_feed("billing", Default::default(), None, timeout).await?;
        let created_count = FeedClient::new(router).list_feeds(timeout).await?.len();
        FeedClient::new(router)
            .seek_feed("billing", None, torpor_feed::FeedStart::Now, None, timeout)
            .await?;
        FeedClient::new(router).drop_feed("billing", None, timeout).await?;
        Ok::<_, torpor_proto::Error>([
            created_count,
            FeedClient::new(router).list_feeds(timeout).await?.len(),
        ])
    });
    assert_eq!(feed_counts, Ok([1, 0]));
}

#[test]
fn timestamp_through_a_relay_exceeds_every_earlier_one() {
    let mut script = create_script();
    let client = script.get_clients()[1];
    script.execute(client, async move |session| {
        let (network, mut previous_ts) = (session.get_router().get_network(), Timestamp::ZERO);
        for store in [OTHER_RELAY, STORE].repeat(10) {
            let reply = network.call(store, Request::GetTimestamp, network.now() + SECOND).await;
            let Ok(Ok(Response::Timestamp(timestamp))) = reply else { panic!("{reply:?}") };
            assert!(
                timestamp > previous_ts,
                "{timestamp:?} of store {store} follows {previous_ts:?}"
            );
            previous_ts = timestamp;
        }
    });
}

/// The silence checker must know that path too, or it reports the election.
#[test]
fn voter_that_has_timestamps_only_from_its_relay_replaces_a_leader_without_any() {
    let mut script = create_script();
    let relays = NodeSet::from([4, 5, 6, 13, 14, 15].map(NodeId));
    let list_followers = |script: &Script, region| {
        script.get_replica_stores(region) - script.find_leader(region).unwrap()
    };
    let mut regions = (1..=6).map(RegionId);
    let region = regions.find(|it| !relays.contains_all(list_followers(&script, *it))).unwrap();
    let (leader, voters) = (script.find_leader(region).unwrap(), script.get_replica_stores(region));
    let (stores, members) = (script.get_stores(), script.get_members());
    script.advance(20 * SECOND);
    script.cut_links(voters, members);
    script.cut_links(leader, stores - voters);

    script.wait_until(MAX_LAG, |it| it.find_leader(region).is_some_and(|new| new != leader));
    script.run_checkers();
}
