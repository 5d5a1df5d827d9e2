//! A node starts from a disk that lacks only its last write, while the other node with it is down.

use futures::TryStreamExt;
use torpor_admin::ClusterChange;
use torpor_proto::message::NodeMessage;
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::placement::ToPlacement;
use torpor_routing::Freshness;
use torpor_sim::{ClusterConfig, Fault, MessageFilter, NodeSet, Session, filters, get_key};

use crate::fixture::*;

pub const WITNESS_MESSAGES: MessageFilter = MessageFilter {
    name: "WITNESS_MESSAGES",
    matches: |message| {
        matches!(
            message,
            NodeMessage::Witness(_) | NodeMessage::ToPlacement(ToPlacement::Stamps { .. })
        )
    },
};

/// The last write follows `before_write`. The lagging replica is down from just before it.
fn lose_last_write(restores_leader: bool, before_write: impl Fn(&mut Script)) {
    run_script(|script| {
        let (leader, [follower, lagging]) = script.get_roles();
        let [restored, failed] =
            if restores_leader { [leader, follower] } else { [follower, leader] };
        script.put_value("old");
        script.advance(SECOND);
        before_write(script);
        let crash = script.cut_power(lagging);
        let old_disk = script.copy_disk(restored);
        let put = script.start_put("acknowledged");
        script.wait_for_commit(put);
        script.cut_power(failed);
        script.get_members().iter().for_each(|member| {
            let crash = script.cut_power(member);
            script.repair(crash);
        });
        script.replace_disk(restored, old_disk);
        script.repair(crash);
        script.advance(5 * SECOND);
        assert!(!script.get_serving_nodes().contains(restored), "an old disk serves");
        assert!(script.get(&get_key(REGION, 0), lagging).is_err());
    });
}

#[test]
fn old_disk_that_lacks_the_second_of_two_close_writes_does_not_serve() {
    for restores_leader in [false, true] {
        lose_last_write(restores_leader, |script| _ = script.put_value("first"));
    }
}

#[test]
fn old_disk_of_a_follower_that_has_just_lost_two_members_does_not_serve() {
    lose_last_write(false, |script| {
        let members = script.get_members() - script.get_placement_leader().unwrap();
        script.cut_links(script.followers[0], members);
    });
}

#[test]
fn leader_that_reaches_one_member_through_its_follower_acknowledges_safely() {
    for restores_leader in [false, true] {
        lose_last_write(restores_leader, |script| {
            let (members, placement_leader) = (script.get_members(), script.get_placement_leader());
            script.cut_links(script.leader, members);
            script.cut_links(script.followers[0], members - placement_leader.unwrap());
            script.advance(MAX_LAG);
        });
    }
}

#[test]
fn leader_acknowledges_while_one_of_its_two_reachable_members_has_a_hung_disk() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let nodes = script.get_stores() | script.get_members();
        let get_zone = |peer| NodeSet::from_iter(nodes.iter().filter(|it| is_same_zone(*it, peer)));
        let own_member = (get_zone(leader) & script.get_members()).to_vec()[0];
        script.inject(Fault::HangDisk(own_member));
        script.advance(MAX_LAG);
        script.cut_links(get_zone(leader), get_zone(follower));
        script.advance(MAX_LAG);
        assert_eq!(script.get_leader(REGION), leader);
        let writer = script.start_writer(get_key(REGION, 1));
        script.advance(MAX_LAG);
        assert!(writer.success_count.get() > 20, "{} puts succeeded", writer.success_count.get());
    });
}

/// `write` runs while the third member is down, and every node loses power when it returns.
fn lose_last_placement_write(write: impl Fn(&mut Script)) {
    for restores_leader in [false, true] {
        run_script(|script| {
            let leader = script.get_placement_leader().unwrap();
            let [follower, lagging] = (script.get_members() - leader).to_vec()[..] else {
                panic!()
            };
            let [restored, failed] =
                if restores_leader { [leader, follower] } else { [follower, leader] };
            let cut = script.cut_links(lagging, NodeSet::ALL);
            let delay = script.hold_messages(restored, script.get_stores(), filters::ALL);
            let old_disk = script.copy_disk(restored);
            write(script);
            script.cut_power(failed);
            let crashes = Vec::from_iter(script.get_stores().iter().map(|it| script.cut_power(it)));
            script.repair(delay);
            script.replace_disk(restored, old_disk);
            script.advance(100 * MILLISECOND);
            crashes.into_iter().chain([cut]).for_each(|fault| script.repair(fault));
            script.advance(5 * SECOND);
            assert!(!script.get_serving_nodes().contains(restored), "an old disk serves");
        });
    }
}

#[test]
fn old_disk_of_a_member_that_lacks_an_acknowledged_setting_does_not_serve() {
    lose_last_placement_write(|script| {
        let settings = vec![Setting::HistoryRetention(7200 * SECOND)];
        script.operate(OperatorRequest::UpdateSettings(settings)).unwrap();
    });
}

#[test]
fn old_disk_of_a_member_that_lacks_the_bound_of_an_issued_timestamp_does_not_serve() {
    lose_last_placement_write(|script| {
        script.advance(300 * MILLISECOND);
        script.fetch_timestamp();
    });

    // Only one store learns of the bound here, and it fails too.
    // The checkers are omitted, since they let no old disk serve.
    let script = &mut Script::new(ClusterConfig::default());
    let leader = script.get_placement_leader().unwrap();
    let followers = (script.get_members() - leader).to_vec();
    // The old disk's own bound is below this, and the leader may still issue timestamps up to it.
    let max_old_bound = script.fetch_timestamp().saturating_add(SECOND / 2);
    let store = script.leader;
    let cuts = [
        script.cut_links(followers[1], NodeSet::ALL),
        script.cut_links(script.get_members() | store, script.get_stores() - store),
    ];
    let old_disk = script.copy_disk(leader);
    script.advance(SECOND);
    let task = async |session: Session<_>| session.get_router().get_timestamp(MAX_LAG).await;
    let client = script.find_client(store);
    let timestamp = script.execute(client, task).ok().filter(|it| *it > max_old_bound);
    script.cut_power(followers[0]);
    script.cut_power(store);
    script.replace_disk(leader, old_disk);
    script.advance(100 * MILLISECOND);
    cuts.into_iter().for_each(|cut| script.repair(cut));
    script.advance(5 * SECOND);
    let is_serving = script.get_serving_nodes().contains(leader);
    assert!(
        timestamp.is_none() || !is_serving,
        "an old disk serves without the bound of {timestamp:?}"
    );
}

#[test]
fn two_members_issue_no_timestamp_above_a_bound_that_no_two_zones_have_witnessed() {
    run_script(|script| {
        let leader = script.get_placement_leader().unwrap();
        let crashes = script.followers.map(|store| script.cut_power(store));
        script.advance(2 * SECOND);
        script.fetch_timestamp();
        script.cut_power((script.get_members() - leader).to_vec()[0]);
        script.advance(2 * SECOND);
        let task = async |session: Session<_>| session.get_router().get_timestamp(SECOND).await;
        let client = script.consumer;
        assert!(script.execute(client, task).is_err());
        script.repair(crashes[0]);
        script.fetch_timestamp();
    });
}

/// No witness learns of the write, so it is never acknowledged.
#[test]
fn old_disk_loses_no_write_that_a_read_has_returned() {
    // The checkers are omitted, since they let no old disk serve.
    let script = &mut Script::new(ClusterConfig::default());
    let (leader, [follower, lagging]) = script.get_roles();
    let crash = script.cut_power(lagging);
    script.hold_messages(leader, script.get_members(), WITNESS_MESSAGES);
    let cut = script.cut_links(follower, script.get_members());
    let old_disk = script.copy_disk(follower);
    script.start_put("new");
    script.advance(50 * MILLISECOND);
    let first_value = script.read_value(leader, Freshness::default());
    for node in [script.get_clients()[0], leader] {
        script.cut_power(node);
    }
    script.replace_disk(follower, old_disk);
    [cut, crash].into_iter().for_each(|fault| script.repair(fault));
    script.advance(5 * SECOND);
    let second_value = script.read_value(lagging, Freshness::default()).unwrap();
    assert!(first_value.is_none_or(|it| it == second_value), "a write that was read is lost");
}

/// `voter` forgets its vote for `first_leader` and wins the same term. `third` gets the appends of both.
#[test]
fn replicas_agree_if_an_append_arrives_after_an_old_disk_has_voted_again() {
    // The checkers are omitted, since they let no old disk serve.
    let script = &mut Script::new(ClusterConfig::default());
    let (voter, [first_leader, third]) = script.get_roles();
    let (members, clients) = (script.get_members(), script.get_clients());
    let transfer = script.hold_all_messages(filters::TRANSFERS);
    let change = ClusterChange::TransferLeader { key: script.key.clone(), to: first_leader };
    script.spawn(clients[0], async move |session| {
        session.get_admin_client().follow_change(change, MAX_LAG).try_collect::<Vec<_>>().await
    });
    script.expect_message(filters::TRANSFERS);

    // Only `first_leader` learns of the vote. It sends its write to `third` in a retransmission.
    let old_disk = script.copy_disk(voter);
    let cut = script.cut_links(voter, members | NodeSet::from(third));
    script.hold_messages(first_leader, NodeSet::ALL, WITNESS_MESSAGES);
    script.hold_messages(first_leader, third, filters::CHECKS);
    script.hold_messages(first_leader, third, filters::VOTE_REQUESTS);
    let first_appends = script.hold_messages(first_leader, third, filters::APPENDS);
    script.repair(transfer);
    script.wait_for_new_leader(SECOND);
    script.start_put("first");
    script.advance(800 * MILLISECOND);

    script.cut_power(clients[0]);
    script.cut_links(first_leader, NodeSet::ALL - third);
    script.hold_messages(third, first_leader, WITNESS_MESSAGES);
    script.hold_messages(third, voter, filters::CAMPAIGN_STARTS);
    script.replace_disk(voter, old_disk);
    script.repair(cut);
    let second_appends = script.hold_messages(voter, third, filters::APPENDS);
    script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(voter));
    script.inject(Fault::PauseProcess(first_leader));
    script.expect_message(filters::GRANTED_VOTES);
    for appends in [first_appends, second_appends] {
        script.repair(appends);
        script.advance(5 * MILLISECOND);
    }

    script.wait_until(20 * MILLISECOND, |it| it.get_status(REGION, voter).leader.is_some());
    let [first, second] = [first_leader, voter].map(|store| script.get_status(REGION, store));
    assert_eq!((first.leader, second.leader), (Some(first_leader), Some(voter)));
    assert_eq!(first.term, second.term);

    let key = script.key.clone();
    script.execute(clients[1], async move |session| session.put(key, "second").await).unwrap();
    let value = script.read_value(third, Freshness::default()).expect("third serves reads");
    assert_eq!(value, "second", "a replica lacks an acknowledged write");
}
