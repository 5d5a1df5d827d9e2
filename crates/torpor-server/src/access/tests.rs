//! Tests of the rules at their edges. The binary's tests check each refusal on a cluster.

use std::sync::Arc;

use prost::Message;
use torpor_proto::feed::{FeedPoll, SubscriptionId, SubscriptionOwner};
use torpor_proto::inspection::{ContendedKey, Inspection, KeySearch, SlowestReplica};
use torpor_proto::named_feed::{ConsumerId, FeedRequest, FeedUpdate};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::region::{self, RegionDescriptor};
use torpor_proto::request::{Request, Response};
use torpor_proto::route_page::{Position, RoutePage};
use torpor_proto::route_request::{RouteQuery, RouteRequest};
use torpor_proto::{Epoch, NodeId, RegionId, Timestamp};
use torpor_tls::Principal;

use super::*;

fn create_caller(uri: &str) -> Caller {
    Caller {
        peer: Peer::Certified(Arc::new(uri.parse::<Principal>().unwrap().into())),
        ..Caller::default()
    }
}

#[test]
fn every_grpc_method_has_a_rule_and_an_unknown_one_is_refused() {
    let descriptors = prost_types::FileDescriptorSet::decode(torpor_api::FILE_DESCRIPTOR_SET);
    for file in descriptors.unwrap().file {
        for service in &file.service {
            for method in &service.method {
                let path = format!("/{}.{}/{}", file.package(), service.name(), method.name());
                assert!(paths::find_grpc_rule(&path).is_some(), "add {path} to access/paths.rs");
            }
        }
    }
    let node = create_caller("torpor:node");
    assert!(node.check_grpc_path("/torpor.v1.Torpor/Unknown").is_err());
    assert!(Caller::default().check_grpc_path("/torpor.v1.Torpor/Get").is_err());
    assert!(create_caller("torpor:read-write").check_http_path("/unknown").is_err());
}

#[test]
fn range_must_lie_within_adjacent_prefixes() {
    let caller = create_caller("torpor:read-only?prefix=b&prefix=c&prefix=e");
    let is_allowed = |start: &'static str, end: &'static str| {
        caller.check_range(Role::ReadOnly, &KeyRange::new(start, end)).is_ok()
    };
    assert!(is_allowed("b", "d") && is_allowed("e1", "f"));
    for (start, end) in [("", "c"), ("b", ""), ("b", "d\0"), ("c", "f"), ("z", "c")] {
        assert!(!is_allowed(start, end), "[{start}, {end})");
    }
    assert!(caller.check_feed(&[]).is_err());
}

#[test]
fn request_for_routes_is_narrowed_to_the_prefix_at_its_position() {
    let caller = create_caller("torpor:read-only?prefix=b&prefix=e");
    let narrow = |is_last, start: &'static str, end: &'static str| {
        let (range, limit) = (KeyRange::new(start, end), 1);
        let mut request = Request::Placement(Box::new(match is_last {
            true => PlacementRequest::GetRoutesAround(RouteQuery::new(
                Position::Before(end.as_bytes()),
                range,
                limit,
            )),
            false => PlacementRequest::GetRoutes { range, limit },
        }));
        caller.authorize_request(&mut request).ok()?;
        let Request::Placement(request) = request else { unreachable!() };
        let (PlacementRequest::GetRoutes { range, .. }
        | PlacementRequest::GetRoutesAround(RouteQuery { range, .. })) = *request
        else {
            unreachable!()
        };
        Some(range)
    };
    assert_eq!(narrow(false, "b1", ""), Some(KeyRange::new("b1", "c")));
    assert_eq!(narrow(true, "", "f"), Some(KeyRange::new("e", "f")));
    assert_eq!([narrow(false, "", ""), narrow(false, "c", "")], [None, None]);
    assert_eq!([narrow(true, "", ""), narrow(true, "", "e")], [None, None]);
}

#[test]
fn every_range_of_a_route_request_must_start_within_a_prefix() {
    let caller = create_caller("torpor:read-only?prefix=b&prefix=e");
    let is_allowed = |start: &'static str| {
        let ranges = vec![KeyRange::new("b1", "b2"), KeyRange::new(start, "")];
        let request = PlacementRequest::GetRoutesOfRanges { ranges, limit: 2 };
        caller.authorize_request(&mut Request::Placement(Box::new(request))).is_ok()
    };
    assert!(is_allowed("e") && !is_allowed("c"));
}

#[test]
fn masked_range_keeps_only_allowed_boundaries() {
    let caller = create_caller("torpor:read-only?prefix=b&prefix=e");
    for (actual, expected) in [
        (KeyRange::new("a-secret", "b5"), KeyRange::new("b", "b5")),
        (KeyRange::new("b5", "d-secret"), KeyRange::new("b5", "c")),
        (KeyRange::new("a-secret", "z-secret"), KeyRange::new("b", "f")),
    ] {
        let mut range = actual;
        caller.mask_region_range(&mut range);
        assert_eq!(range, expected);
    }
}

#[test]
fn routes_from_a_store_show_no_key_outside_the_prefixes() {
    let caller = create_caller("torpor:read-only?prefix=b&prefix=e");
    let create_request = |key: &str, range| {
        let query = RouteQuery::new(Position::At(key.as_bytes()), range, 9);
        let request =
            RouteRequest { query, needs_index: true, stale_route: None, is_overdue: false };
        Request::GetRoutes(request.into())
    };
    assert!(caller.authorize_request(&mut create_request("d", KeyRange::default())).is_err());
    let mut request = create_request("b5", KeyRange::default());
    caller.authorize_request(&mut request).unwrap();
    assert_eq!(request, create_request("b5", KeyRange::new("b", "c")));

    let create_index =
        |keys: [&'static str; 4]| PlacementResponse::RouteIndex(keys.map(Into::into).into());
    let create_page = |bounds: [&'static str; 3]| {
        let descriptors = [0, 1].map(|index| RegionDescriptor {
            id: RegionId(index as u64),
            epoch: Epoch(1),
            range: KeyRange::new(bounds[index], bounds[index + 1]),
            voters: [region::Peer { replica: Default::default(), store: Default::default() }; 3]
                .into(),
            replica_move: None,
        });
        PlacementResponse::Routes(RoutePage::from_descriptors(&descriptors).unwrap())
    };
    for responses in [
        [["a-secret", "b5", "d-secret", "z-secret"], ["\0", "b5", "c", "f"]].map(create_index),
        [["a-secret", "b5", "d-secret"], ["b", "b5", "c"]].map(create_page),
    ] {
        let [reply, expected] = responses.map(|response| Ok(Response::Placement(response.into())));
        assert_eq!(caller.mask_reply(&reply), Some(expected));
    }
}

#[test]
fn inspection_shows_no_key_outside_the_prefixes() {
    let caller = create_caller("torpor:read-only?prefix=b");
    let is_allowed = |mut request| caller.authorize_request(&mut request).is_ok();
    let locate_keys = |search| Request::Inspect(Inspection::LocateKeys(search));
    assert!(is_allowed(locate_keys(KeySearch::Indexed(vec!["b5".into()]))));
    assert!(!is_allowed(locate_keys(KeySearch::Indexed(vec!["a5".into(), "b5".into()]))));
    assert!(!is_allowed(locate_keys(KeySearch::Exhaustive("b5".into()))));
    assert!(!is_allowed(Request::Inspect(Inspection::GetActivity)));
    assert!(!is_allowed(Request::Placement(PlacementRequest::GetRegionSpans.into())));
    assert!(caller.check_http_path("/status.json").is_err());

    let create_reply = |range| {
        let (id, voters) = (RegionId(1), Default::default());
        let replica = SlowestReplica { resolved_ts: Timestamp::ZERO, region: id, blocker: None };
        let descriptor =
            RegionDescriptor { id, epoch: Epoch(1), range, voters, replica_move: None };
        Ok(Response::Slowest(Some(Box::new((replica, descriptor)))))
    };
    let masked = caller.mask_reply(&create_reply(KeyRange::new("a-secret", "b5")));
    assert_eq!(masked, Some(create_reply(KeyRange::new("b", "b5"))));
}

#[test]
fn consumer_requests_need_the_right_to_their_own_feed() {
    let (name, request_ts) = (String::from("billing"), Timestamp(1));
    let consumer = ConsumerId { shard: Default::default(), session: request_ts };
    let [acknowledge, attach] = [
        FeedUpdate::Acknowledge { consumer, position: request_ts.into() },
        FeedUpdate::Attach { request_ts, shard_index: None, start: None },
    ]
    .map(|update| FeedRequest::Update {
        name: name.clone(),
        update,
        readable_ranges: None,
        source: Default::default(),
    });
    let requests = [
        FeedRequest::Report { name, consumer, sent_ts: request_ts, readable_ranges: None },
        acknowledge,
        attach,
    ];
    for (uri, has_right) in [
        ("torpor:read-write", false),
        ("torpor:read-write?feed=bill", false),
        ("torpor:read-only?feed=audit&feed=billing", true),
        ("torpor:admin", true),
    ] {
        let results = requests.clone().map(|request| {
            let mut request = Request::Placement(PlacementRequest::Feed(request).into());
            create_caller(uri).authorize_request(&mut request).is_ok()
        });
        assert_eq!(results, [has_right, has_right, false], "{uri}");
    }
}

#[test]
fn contended_keys_outside_the_prefixes_are_hidden() {
    let build_reply = |keys: &[&'static str]| {
        let keys = keys.iter().map(|key| ContendedKey { key: (*key).into(), conflict_count: 1 });
        Ok(Response::ContendedKeys(keys.collect()))
    };
    let masked =
        create_caller("torpor:read-only?prefix=b").mask_reply(&build_reply(&["a1", "b1", "c"]));
    assert_eq!(masked, Some(build_reply(&["b1"])));
}

fn create_poll(sequence: u64, is_reserved: bool) -> Request {
    Request::PollFeed(Box::new(FeedPoll {
        subscription: SubscriptionId(1),
        sequence,
        ranges: vec![KeyRange::from_prefix(b"k")],
        filter: Default::default(),
        removed: Vec::new(),
        added: Vec::new(),
        ceiling: Timestamp::MAX,
        is_immediate: true,
        max_frame_bytes: None,
        is_reserved,
    }))
}

#[test]
fn later_poll_reaches_a_subscription_only_with_the_prefixes_of_the_first() {
    let get_stored_id = |uri, sequence| {
        let mut request = create_poll(sequence, false);
        create_caller(uri).authorize_request(&mut request).unwrap();
        let Request::PollFeed(poll) = request else { unreachable!("the request is a poll") };
        poll.subscription
    };
    for uri in ["torpor:read-only", "torpor:read-only?prefix=k&prefix=z"] {
        let id = get_stored_id(uri, 0);
        assert_eq!(get_stored_id(uri, 1), id, "{uri}");
        assert_ne!(get_stored_id("torpor:read-only?prefix=z", 1), id, "{uri}");
    }
}

#[test]
fn backup_role_keeps_its_reserved_subscription() {
    for (uri, expected) in [("torpor:backup", true), ("torpor:read-write", false)] {
        let mut request = create_poll(0, true);
        create_caller(uri).authorize_request(&mut request).unwrap();
        assert!(
            matches!(request, Request::PollFeed(poll) if poll.is_reserved == expected),
            "{uri}"
        );
    }
}

#[test]
fn only_an_admin_changes_the_hold_that_pauses_expiry() {
    let (caller, request_ts) = (create_caller("torpor:backup"), Timestamp(1));
    assert!(caller.authorize_feed_change("create", "torpor-hold-export-1", request_ts).is_ok());
    assert!(caller.authorize_feed_change("create", "torpor-hold-restore-1", request_ts).is_err());
}

#[test]
fn poll_uses_only_the_shares_of_the_feeds_of_its_caller() {
    let [audit, billing, other] =
        ["audit", "billing", "other"].map(SubscriptionOwner::from_feed_name);
    let consumer = "torpor:read-only?feed=audit&feed=billing";
    for (uri, claimed, expected) in [
        (consumer, vec![billing, other], vec![billing]),
        (consumer, vec![other], vec![audit, billing]),
        (consumer, vec![], vec![audit, billing]),
        ("torpor:backup", vec![billing], vec![SubscriptionOwner::BACKUPS]),
        ("torpor:admin", vec![other], vec![other]),
    ] {
        let Request::PollFeed(mut poll) = create_poll(0, true) else { unreachable!() };
        poll.set_owners(claimed);
        let mut request = Request::PollFeed(poll);
        create_caller(uri).authorize_request(&mut request).unwrap();
        let Request::PollFeed(poll) = request else { unreachable!() };
        assert_eq!(Vec::from_iter(poll.list_owners()), expected, "{uri}");
    }
}

#[test]
fn disk_full_names_only_a_feed_that_the_caller_may_see() {
    let error = Error::DiskFull { store: NodeId(4), holding_feed: Some("billing".into()) };
    for (rights, is_named) in [("prefix=b", false), ("prefix=b&feed=billing", true)] {
        let caller = create_caller(&format!("torpor:read-write?{rights}"));
        let direct_error = caller.mask_reply(&Err(error.clone())).unwrap().unwrap_err();
        assert_eq!(direct_error, caller.mask_error(error.clone()));
        assert_eq!(direct_error.to_string().contains("billing"), is_named, "{direct_error}");
    }
}
