//! The work that many clients' cache misses cause at the members and the stores.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::inspection::Inspection;
use torpor_proto::named_feed::FeedRequest;
use torpor_proto::placement::{NodeInfo, PlacementRequest};
use torpor_proto::request::Request;
use torpor_proto::{Error, NodeId};
use torpor_routing::{Network, ReadOptions, Router};

use crate::mock::{Cluster, MockNode, TIMEOUT, make_key, run_test};

const REGION_COUNT: usize = 20_000;
const MEMBERS: [NodeId; 3] = [NodeId(7), NodeId(8), NodeId(9)];
const STORE_COUNT: usize = 6;

fn create_clients(cluster: &Cluster, client_count: usize) -> Vec<Router<MockNode>> {
    let zones = ["a", "b", "c"].into_iter().cycle().take(client_count);
    zones.map(|zone| cluster.create_router(zone)).collect()
}

async fn get_key(router: &Router<impl Network>, key_index: usize) -> Result<(), Error> {
    router.get(make_key(key_index), ReadOptions::default(), TIMEOUT).await.map(drop)
}

/// Each router reads `key_count` random keys at once.
async fn get_random_keys(routers: &[Router<impl Network>], key_count: usize) {
    let gets = routers.iter().cycle().take(routers.len() * key_count).map(|router| {
        get_key(router, router.get_network().get_random() as usize % (10 * REGION_COUNT))
    });
    join_all(gets).await.into_iter().for_each(Result::unwrap);
}

/// Counts the recorded calls of the clients, and those of the stores.
fn count_calls(cluster: &Cluster, is_counted: fn(NodeId, &Request) -> bool) -> [usize; 2] {
    let state = cluster.lock();
    [&state.client_calls, &state.store_calls]
        .map(|calls| calls.iter().filter(|call| is_counted(call.0, &call.1)).count())
}

fn is_member_call(node: NodeId, _: &Request) -> bool {
    MEMBERS.contains(&node)
}

fn is_search(_: NodeId, request: &Request) -> bool {
    matches!(request, Request::Inspect(Inspection::LocateKeys(_)))
}

#[test]
fn work_of_the_members_does_not_grow_with_the_cold_clients() {
    for client_count in [30, 3000] {
        run_test(0, REGION_COUNT, async move |cluster| {
            get_random_keys(&create_clients(&cluster, client_count), 10).await;
            let [from_clients, from_stores] = count_calls(&cluster, is_member_call);
            // Each zone loads the directory once, in pages of about 1,000 regions.
            assert!(from_stores <= 100, "{from_stores} loads for {client_count} clients");
            assert_eq!((from_clients, count_calls(&cluster, is_search)), (0, [0, 0]));
        });
    }
}

#[test]
fn connecting_clients_share_the_requests_for_the_topology() {
    run_test(0, 1, async |cluster| {
        let gateway = cluster.get_gateway(NodeId(1));
        let connect_after = async |index: u64| {
            cluster.sleep(Duration::from_micros(100 * index)).await;
            let request = Request::Placement(PlacementRequest::GetTopology.into());
            gateway.handle_client_request(request).await.unwrap();
        };
        join_all((0..3000).map(connect_after)).await;
        let [_, request_count] = count_calls(&cluster, is_member_call);
        assert!(request_count <= 20, "{request_count} requests");
    });
}

#[test]
fn backlog_of_a_cold_client_loads_its_routes_in_parallel() {
    run_test(0, REGION_COUNT, async |cluster| {
        let (client, round_trip) = (create_clients(&cluster, 1), Duration::from_millis(20));
        cluster.lock().faults.extra_latency = round_trip;
        let ((), duration) = cluster.measure(get_random_keys(&client, 100)).await;
        assert!(duration < 25 * round_trip, "{duration:?}");
    });
}

#[test]
fn cold_gateways_share_the_loads_of_their_zone() {
    run_test(0, REGION_COUNT, async |cluster| {
        let gateways = (1..=STORE_COUNT as u32).map(|store| cluster.get_gateway(NodeId(store)));
        get_random_keys(&Vec::from_iter(gateways.map(|it| it.get_router().clone())), 1000).await;
        let [_, load_count] = count_calls(&cluster, is_member_call);
        assert!(load_count <= 100, "{load_count} loads");
    });
}

#[test]
fn slow_members_get_no_request_from_clients_and_cause_few_searches() {
    for delay_ms in [150, 400, 900, 3000] {
        run_test(0, REGION_COUNT, async move |cluster| {
            let delays = MEMBERS.map(|member| (member, Duration::from_millis(delay_ms)));
            cluster.lock().faults.queue_delays.extend(delays);
            let clients = create_clients(&cluster, 1000);
            let ((), duration) = cluster.measure(get_random_keys(&clients, 1)).await;
            let calls = [is_member_call, is_search].map(|it| count_calls(&cluster, it));
            println!("delay_ms {delay_ms}: {calls:?} in {duration:?}");
            let [[client_loads, store_loads], [client_searches, store_searches]] = calls;
            assert_eq!((client_loads, client_searches), (0, 0));
            assert!(store_loads <= 200);
            // A store searches at most every 50 ms.
            assert!(store_searches <= STORE_COUNT.pow(2) * duration.as_millis() as usize / 50);
        });
    }
}

#[test]
fn busy_directory_causes_no_fallback() {
    run_test(0, 5 * REGION_COUNT, async |cluster| {
        cluster.lock().faults.member_service_time = Duration::from_millis(6);
        let clients = create_clients(&cluster, 1000);
        let gets = clients.iter().map(|client| {
            get_key(client, client.get_network().get_random() as usize % (50 * REGION_COUNT))
        });
        let (results, duration) = cluster.measure(join_all(gets)).await;
        results.into_iter().for_each(Result::unwrap);
        assert!(duration > Duration::from_millis(300), "the directory was busy for {duration:?}");
        let is_load = |_, request: &Request| matches!(request, Request::GetRoutes(_));
        // Each client loads the index and one page.
        assert_eq!(count_calls(&cluster, is_load)[0], 2 * clients.len());
        assert_eq!(count_calls(&cluster, is_search), [0, 0]);
    });
}

#[test]
fn client_of_slow_stores_does_not_search_before_a_store_has() {
    run_test(0, 10, async |cluster| {
        // The first store reports the outage after the client's own search has become due.
        let delays = (1..=STORE_COUNT as u32).map(|it| (NodeId(it), Duration::from_millis(1800)));
        cluster.lock().faults.queue_delays.extend(delays);
        cluster.lock().faults.frozen.extend(MEMBERS);
        let client = cluster.create_router("a");
        client.get(make_key(0), ReadOptions::default(), Duration::from_secs(3)).await.unwrap_err();
        let calls = [is_member_call, is_search].map(|it| count_calls(&cluster, it)[0]);
        assert_eq!(calls, [0, 0]);
    });
}

#[test]
fn slow_stores_get_each_request_for_routes_once() {
    run_test(0, 10, async |cluster| {
        let delays = (1..=STORE_COUNT as u32).map(|it| (NodeId(it), Duration::from_secs(3)));
        cluster.lock().faults.queue_delays.extend(delays);
        get_key(&cluster.create_router("a"), 0).await.unwrap();
        let is_load = |_, request: &Request| !matches!(request, Request::Ping | Request::Region(_));
        assert_eq!(cluster.take_call_count(is_load), 1);
    });
}

#[test]
fn stale_route_of_many_clients_is_reloaded_once_by_each_store() {
    run_test(0, 1, async |cluster| {
        let clients = create_clients(&cluster, 1000);
        let read_at_store = async |store| {
            let options = ReadOptions { store: Some(NodeId(store)), ..ReadOptions::default() };
            let gets = clients.iter().map(|client| client.get(make_key(0), options, TIMEOUT));
            join_all(gets).await.into_iter().for_each(|result| drop(result.unwrap()));
        };
        read_at_store(1).await;
        cluster.lock().model.move_replica(0, NodeId(4));
        cluster.lock().store_calls.clear();
        let gets = clients.iter().map(|client| get_key(client, 0));
        join_all(gets).await.into_iter().for_each(Result::unwrap);
        let [from_clients, from_stores] = count_calls(&cluster, is_member_call);
        assert!(from_clients == 0 && (1..=STORE_COUNT).contains(&from_stores), "{from_stores}");

        // The stores' routes are now newer than those of some clients, and yet outdated.
        cluster.sleep(Duration::from_secs(2)).await;
        join_all(create_clients(&cluster, 60).iter().map(|client| get_key(client, 0))).await;
        cluster.lock().model.move_replica(0, NodeId(5));
        read_at_store(5).await;
    });
}

#[test]
fn cold_client_finds_its_routes_if_no_store_reaches_a_member() {
    run_test(0, REGION_COUNT, async |cluster| {
        cluster.lock().faults.cut_from_stores.extend((1..=9).map(NodeId));
        get_random_keys(&create_clients(&cluster, 3), 3).await;
    });
}

#[test]
fn cold_clients_find_their_routes_without_any_member() {
    for (client_count, key_count) in [(1, 1000), (1000, 1)] {
        run_test(0, REGION_COUNT, async move |cluster| {
            cluster.lock().faults.frozen.extend(MEMBERS);
            let clients = create_clients(&cluster, client_count);
            let ((), duration) = cluster.measure(get_random_keys(&clients, key_count)).await;
            assert!(duration < Duration::from_secs(2), "{duration:?}");
            let search_count: usize = count_calls(&cluster, is_search).iter().sum();
            assert!(search_count < 500, "{search_count} requests of searches");
        });
    }
}

#[test]
fn late_topology_is_hedged_once_at_each_node_and_later_in_a_large_cluster() {
    for (node_count, expected_early_counts) in [(30, 12..=15), (300, 0..=1)] {
        run_test(0, 10, async move |cluster| {
            let (gateway, mut topology) =
                (cluster.get_gateway(NodeId(1)), cluster.lock().model.get_topology());
            let template = topology.nodes[0].clone();
            let new_ids = (10..=node_count).map(NodeId);
            topology.nodes.extend(new_ids.map(|id| NodeInfo { id, ..template.clone() }));
            gateway.get_router().merge_topology(&topology);
            cluster.lock().faults.frozen.extend((2..=node_count).map(NodeId));

            let count_hedges = || {
                let state = cluster.lock();
                let hedges = state.store_calls.iter().filter(|(node, request)| {
                    !(7..=9).contains(&node.0) && matches!(request, Request::Placement(_))
                });
                hedges.count()
            };
            let (result, early_count) = futures::join!(
                gateway.get_router().fetch_topology(Duration::from_secs(5)),
                async {
                    cluster.sleep(Duration::from_secs(3)).await;
                    count_hedges()
                }
            );
            assert!(result.is_err());
            assert!(expected_early_counts.contains(&early_count), "{early_count} early hedges");
            assert!((1..=15).contains(&count_hedges()), "{} hedges", count_hedges());
        });
    }
}

/// The start of a named feed makes several such calls in sequence.
#[test]
fn first_store_hedge_is_not_delayed_while_the_members_are_suspected() {
    run_test(0, 10, async |cluster| {
        let gateway = cluster.get_gateway(NodeId(1));
        let router = gateway.get_router();
        cluster.lock().faults.frozen.extend(MEMBERS);
        let request = PlacementRequest::Feed(FeedRequest::List);
        let send_request =
            |timeout| router.send_feed_request(&request, router.compute_deadline(timeout));
        assert!(send_request(Duration::from_secs(2)).await.is_err());
        cluster.lock().store_calls.clear();

        // The hedges start after 150 ms, and their second step after 300 ms.
        assert!(send_request(Duration::from_millis(250)).await.is_err());
        let state = cluster.lock();
        let store_hedges = state.store_calls.iter().filter(|(node, call)| {
            !MEMBERS.contains(node) && matches!(call, Request::Placement(it) if **it == request)
        });
        assert_eq!(store_hedges.count(), 1, "{:?}", state.store_calls);
    });
}

/// A joining member serves such a topology until it has received the directory.
#[test]
fn client_that_knows_no_store_reloads_the_topology() {
    run_test(0, 10, async |cluster| {
        let create_router = || {
            let mut topology = cluster.lock().model.get_topology();
            topology.nodes.retain(|node| MEMBERS.contains(&node.id));
            cluster.create_router_with_topology("a", topology)
        };
        create_router().get_timestamp(TIMEOUT).await.unwrap();
        get_key(&create_router(), 0).await.unwrap();
    });
}
