//! Every node restarts, on its own disk or on a copy from just before a consumer's position.
//!
//! The checkers know only one history, so these scripts run without them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use torpor_feed::{Checkpoint, Delivery, FeedEvent, FeedOptions, FeedStart, NamedShard};
use torpor_proto::timeline::BOUND_LEAD;
use torpor_proto::{Error, KeyRange, NodeId, Timestamp};
use torpor_routing::Scan;
use torpor_sim::{ClusterConfig, FaultId, NodeSet, Pending, Storage, get_key};

use crate::fixture::*;

const FEED_NAME: &str = "billing";
const TIMEOUT: Duration = Duration::from_secs(8);

/// Keeps the latest checkpoint of a feed, and the error that has ended it.
pub struct Consumer {
    checkpoint: Rc<RefCell<Option<Checkpoint>>>,
    error: Rc<RefCell<Option<Error>>>,
    task: Pending<()>,
}

impl Consumer {
    pub fn start(script: &mut Script, options: FeedOptions, start: FeedStart) -> Self {
        let (checkpoint, error): (Rc<RefCell<_>>, Rc<RefCell<_>>) = Default::default();
        let (client, latest, ending) = (script.consumer, checkpoint.clone(), error.clone());
        let task = script.spawn(client, async move |session| {
            let result: Result<(), Error> = async {
                let mut feed = session
                    .get_feed_client()
                    .subscribe(FeedOptions { start, ..options }, TIMEOUT)
                    .await?;
                loop {
                    for event in feed.read_events().await? {
                        match event {
                            FeedEvent::Resolved(ts) => {
                                latest.replace(Some(feed.get_checkpoint(ts)))
                            }
                            FeedEvent::ScanPage { checkpoint, .. } => {
                                latest.replace(Some(*checkpoint))
                            }
                            _ => None,
                        };
                    }
                }
            }
            .await;
            ending.replace(result.err());
        });
        Self { checkpoint, error, task }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint.borrow().clone().unwrap()
    }

    pub fn get_error(&self) -> Option<Error> {
        self.error.borrow().clone()
    }

    fn wait_for_checkpoint(
        &self,
        script: &mut Script,
        min_ts: Timestamp,
    ) -> Result<Checkpoint, Error> {
        let has_passed =
            || self.checkpoint.borrow().as_ref().is_some_and(|it| it.timestamp >= min_ts);
        script.wait_until(2 * TIMEOUT, |_| has_passed() || self.task.has_ended());
        if has_passed() { Ok(self.get_checkpoint()) } else { Err(self.get_error().unwrap()) }
    }
}

pub fn create_named_feed(script: &mut Script) -> FeedOptions {
    let client = script.consumer;
    script
        .execute(client, async |it| {
            it.get_feed_client().create_feed(FEED_NAME, Default::default(), None, TIMEOUT).await
        })
        .unwrap();
    let named = Some(NamedShard { name: FEED_NAME.into(), shard_index: None });
    FeedOptions { named, skipped_origins: vec!["mirror".into()], ..FeedOptions::default() }
}

/// Returns the first checkpoint of a feed that starts at `checkpoint`.
fn resume_feed(
    script: &mut Script,
    options: &FeedOptions,
    checkpoint: &Checkpoint,
) -> Result<Checkpoint, Error> {
    let consumer =
        Consumer::start(script, options.clone(), FeedStart::Checkpoint(checkpoint.clone()));
    let result = consumer.wait_for_checkpoint(script, checkpoint.timestamp);
    consumer.task.cancel();
    result
}

fn start_acknowledgement(
    script: &mut Script,
    checkpoint: &Checkpoint,
) -> Pending<Result<(), Error>> {
    let (client, checkpoint) = (script.consumer, checkpoint.clone());
    script.spawn(client, async move |it| {
        it.get_feed_client().acknowledge_feed(FEED_NAME, &checkpoint, 2 * TIMEOUT).await
    })
}

/// Follows a renewal of the bound, so the next 200 ms are below the bound of the copies.
fn copy_every_disk(script: &mut Script) -> Vec<(NodeId, Storage)> {
    loop {
        let client = script.consumer;
        let position = script.execute(client, async |session| {
            let router = session.get_router();
            router.extend_history(router.get_current_position(TIMEOUT).await?, TIMEOUT).await
        });
        if script.get_age(position.unwrap().bound_ts.saturating_sub(BOUND_LEAD)) < 30 * MILLISECOND
        {
            let nodes = script.get_stores() | script.get_members();
            return nodes.iter().map(|node| (node, script.copy_disk(node))).collect();
        }
    }
}

/// Returns the faults that keep `late_stores` down.
fn restart_every_node(
    script: &mut Script,
    disks: Option<Vec<(NodeId, Storage)>>,
    late_stores: NodeSet,
) -> Vec<FaultId> {
    let nodes = script.get_stores() | script.get_members();
    let crashes = Vec::from_iter(nodes.iter().map(|node| script.cut_power(node)));
    let late_crashes = late_stores.iter().map(|store| script.cut_power(store)).collect();
    disks.into_iter().flatten().for_each(|(node, disk)| script.replace_disk(node, disk));
    script.advance(2 * SECOND);
    crashes.into_iter().for_each(|crash| script.repair(crash));
    late_crashes
}

#[track_caller]
fn assert_refused_if<T: std::fmt::Debug>(is_abandoned: bool, result: Result<T, Error>) {
    let is_refused =
        matches!(&result, Err(error) if error.to_string().contains("abandoned history"));
    assert!(
        if is_abandoned { is_refused } else { result.is_ok() },
        "is_abandoned {is_abandoned}: {result:?}"
    );
}

#[test]
fn feed_just_after_a_copy_continues_only_after_a_crash() {
    for delivery in [Delivery::Ordered, Delivery::PerRegion] {
        for is_rollback in [false, true] {
            let script = &mut Script::new(ClusterConfig::default());
            let options = FeedOptions { delivery, ..FeedOptions::default() };
            let running = Consumer::start(script, options.clone(), FeedStart::Now);
            script.advance(5 * SECOND);
            let commit_ts = script.put_value("copied");
            let earlier = running.wait_for_checkpoint(script, commit_ts).unwrap();
            let disks = copy_every_disk(script);
            let commit_ts = script.put_value("later");
            let later = running.wait_for_checkpoint(script, commit_ts).unwrap();
            restart_every_node(script, is_rollback.then_some(disks), NodeSet::default());

            assert_refused_if(false, resume_feed(script, &options, &earlier));
            assert_refused_if(is_rollback, resume_feed(script, &options, &later));
            let commit_ts = script.put_value("new");
            assert_refused_if(is_rollback, running.wait_for_checkpoint(script, commit_ts));
            let other_keys =
                FeedOptions { ranges: vec![KeyRange::from_key(&script.key)], ..options };
            assert_refused_if(true, resume_feed(script, &other_keys, &later));
        }
    }
}

#[test]
fn rows_from_just_after_a_copy_are_continued_only_after_a_crash() {
    for is_rollback in [false, true] {
        let script = &mut Script::new(ClusterConfig::default());
        let disks = copy_every_disk(script);
        let (commit_ts, client) = (script.put_value("later"), script.consumer);
        let options = FeedOptions { has_initial_scan: true, ..FeedOptions::default() };
        let initial_scan =
            Consumer::start(script, options, FeedStart::Now).wait_for_checkpoint(script, commit_ts);
        let scan = Scan { range: KeyRange::default(), is_reverse: false, row_limit: 10 };
        let page = script.execute(client, async |it| {
            it.get_feed_client().scan_with_checkpoint(scan, Default::default(), None, TIMEOUT).await
        });
        restart_every_node(script, is_rollback.then_some(disks), NodeSet::default());
        for checkpoint in [initial_scan.unwrap(), page.unwrap().1] {
            assert_refused_if(
                is_rollback,
                resume_feed(script, &FeedOptions::default(), &checkpoint),
            );
        }
    }
}

/// Each bound is one commit of the placement service.
#[test]
fn initial_scan_in_small_pages_waits_for_one_bound_in_each_region() {
    let script = &mut Script::new(ClusterConfig::default());
    let keys = [REGION, NEXT_REGION].map(|region| (0..20).map(move |it| get_key(region, it)));
    let commit = script.start_commit(&Vec::from_iter(keys.into_iter().flatten()), "row");
    script.wait_for_commit(commit);
    let client = script.consumer;
    let bounds = script.execute(client, async |session| {
        let options = FeedOptions { has_initial_scan: true, ..FeedOptions::default() };
        let mut feed = session.get_feed_client().subscribe(options, TIMEOUT).await.unwrap();
        feed.limit_reads(Some(1));
        let mut bounds = Vec::new();
        while feed.is_scanning() {
            for event in feed.read_events().await.unwrap() {
                if let FeedEvent::ScanPage { rows, checkpoint } = event {
                    bounds.extend(rows.iter().map(|_| checkpoint.digest.unwrap().bound_ts));
                }
            }
        }
        bounds
    });
    let row_counts = Vec::from_iter(bounds.chunk_by(PartialEq::eq).map(<[_]>::len));
    assert_eq!(row_counts, [20, 20], "the rows have the bounds {bounds:?}");
}

#[test]
fn region_without_a_majority_delays_the_verification_and_never_ends_it() {
    for is_rollback in [false, true] {
        let script = &mut Script::new(create_config(6, 12));
        let options = FeedOptions { delivery: Delivery::PerRegion, ..FeedOptions::default() };
        let running = Consumer::start(script, options.clone(), FeedStart::Now);
        script.advance(SECOND);
        let disks = copy_every_disk(script);
        let commit_ts = script.put_value("later");
        let later = running.wait_for_checkpoint(script, commit_ts).unwrap();
        let late_stores = script.get_replica_stores(REGION) - script.leader;
        let crashes = restart_every_node(script, is_rollback.then_some(disks), late_stores);
        script.advance(5 * SECOND);

        let result = resume_feed(script, &options, &later);
        assert!(
            matches!(&result, Err(Error::Unavailable(text)) if text.contains("majority")),
            "{result:?}"
        );
        assert_eq!(
            (running.get_checkpoint().timeline, running.get_error()),
            (later.timeline, None)
        );
        crashes.into_iter().for_each(|crash| script.repair(crash));
        assert_refused_if(is_rollback, resume_feed(script, &options, &later));
        let commit_ts = script.put(&get_key(NEXT_REGION, 0), "new").unwrap();
        assert_refused_if(is_rollback, running.wait_for_checkpoint(script, commit_ts));
    }
}

#[test]
fn acknowledgement_that_is_repeated_across_a_rollback_stores_nothing() {
    for is_rollback in [false, true] {
        let script = &mut Script::new(ClusterConfig::default());
        let options = create_named_feed(script);
        let consumer = Consumer::start(script, options, FeedStart::Now);
        script.advance(SECOND);
        let disks = copy_every_disk(script);
        let (commit_ts, client) = (script.put_value("later"), script.consumer);
        let later = consumer.wait_for_checkpoint(script, commit_ts).unwrap();
        let acknowledgement = start_acknowledgement(script, &later);
        restart_every_node(script, is_rollback.then_some(disks), NodeSet::default());
        assert_refused_if(is_rollback, script.wait_for_task(acknowledgement).unwrap());
        let feeds =
            script.execute(client, async |it| it.get_feed_client().list_feeds(TIMEOUT).await);
        assert_eq!(feeds.unwrap()[0].shards[0].acknowledged.timestamp < commit_ts, is_rollback);
    }
}

#[test]
fn named_feed_verifies_a_checkpoint_without_the_history_below_its_acknowledgement() {
    for is_rollback in [false, true] {
        let script = &mut Script::new(create_collection_config());
        let options = create_named_feed(script);
        let consumer = Consumer::start(script, options.clone(), FeedStart::Now);
        let commit_ts = script.put_value("acknowledged");
        let earlier = consumer.wait_for_checkpoint(script, commit_ts).unwrap();
        let acknowledgement = start_acknowledgement(script, &earlier);
        script.wait_for_task(acknowledgement).unwrap().unwrap();
        let disks = copy_every_disk(script);
        let commit_ts = script.put_value("later");
        let later = consumer.wait_for_checkpoint(script, commit_ts).unwrap();
        consumer.task.cancel();
        assert!(later.digest.unwrap().from_ts < earlier.timestamp);
        restart_every_node(script, is_rollback.then_some(disks), NodeSet::default());
        script.advance(30 * SECOND);
        assert_refused_if(false, resume_feed(script, &options, &earlier));
        assert_refused_if(is_rollback, resume_feed(script, &options, &later));
    }
}

#[test]
fn feed_resumes_from_the_checkpoint_of_its_creation_without_earlier_history() {
    let script = &mut Script::new(create_collection_config());
    let other_keys =
        FeedOptions { ranges: vec![KeyRange::from_key(&script.key)], ..FeedOptions::default() };
    let consumer = Consumer::start(script, other_keys, FeedStart::Now);
    script.advance(SECOND);
    let (commit_ts, client) = (script.put_value("delivered"), script.consumer);
    let checkpoint = consumer.wait_for_checkpoint(script, commit_ts).unwrap();
    consumer.task.cancel();
    let start = checkpoint.clone();
    let creation = script.execute(client, async move |it| {
        it.get_feed_client()
            .create_feed_from(FEED_NAME, Default::default(), &start, None, TIMEOUT)
            .await
    });
    creation.unwrap();
    restart_every_node(script, None, NodeSet::default());
    script.advance(30 * SECOND);
    let named = Some(NamedShard { name: FEED_NAME.into(), shard_index: None });
    resume_feed(script, &FeedOptions { named, ..Default::default() }, &checkpoint).unwrap();
}

#[test]
fn position_needs_no_verification_if_a_running_member_or_store_links_the_timelines() {
    for restarts_every_member in [false, true] {
        let script = &mut Script::new(ClusterConfig::default());
        let consumer = Consumer::start(script, FeedOptions::default(), FeedStart::Now);
        script.advance(SECOND);
        let (checkpoint, members) = (consumer.get_checkpoint(), script.get_members());
        let leader = script.get_placement_leader().unwrap();
        // The stores report before the members can elect a leader.
        script.hold_all_messages(torpor_sim::filters::MEMBER_MESSAGES);
        for member in members.iter().filter(|it| restarts_every_member || *it == leader) {
            script.restart_node(member);
        }
        script.advance(2 * SECOND);
        script.repair_all();
        let other_keys =
            FeedOptions { ranges: vec![KeyRange::from_key(&script.key)], ..FeedOptions::default() };
        assert_refused_if(false, resume_feed(script, &other_keys, &checkpoint));
    }
}

#[test]
fn restarted_leader_records_no_restart_if_its_voter_has_kept_running() {
    let script = &mut Script::new(ClusterConfig::default());
    let consumer = Consumer::start(script, FeedOptions::default(), FeedStart::Now);
    script.advance(SECOND);
    let (checkpoint, members) = (consumer.get_checkpoint(), script.get_members());
    let leader = script.get_placement_leader().unwrap();
    // No store reports, and only `leader` can win, since its log becomes the longest.
    script.cut_links(members, script.get_stores());
    script.cut_power((members - leader).to_vec()[0]);
    let cut = script.cut_links(leader, members);
    script.advance(300 * MILLISECOND);
    script.repair(cut);
    let crash = script.cut_power(leader);
    script.repair(crash);
    script.advance(SECOND);
    script.attest_disk(leader);
    script.wait_until(MAX_LAG, |it| it.get_placement_leader() == Some(leader));
    script.advance(100 * MILLISECOND);
    script.repair_all();
    let other_keys =
        FeedOptions { ranges: vec![KeyRange::from_key(&script.key)], ..FeedOptions::default() };
    assert_refused_if(false, resume_feed(script, &other_keys, &checkpoint));
}
