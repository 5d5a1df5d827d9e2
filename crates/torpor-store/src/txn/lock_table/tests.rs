//! A transaction is a number, and the smaller number is older. A footprint is a string: an upper-case
//! letter writes that key, a lower-case one reads it, and `*` reads every key.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use torpor_proto::limits::MAX_LOCK_WAIT;
use torpor_proto::txn::Mutation;
use torpor_proto::{KeyRange, Timestamp};

use super::*;

const LOCK: Hold = Hold::Lock(AttemptId { begin_ts: Timestamp::ZERO, nonce: 0 });

fn get_owner(number: u32) -> TxnIdentity {
    TxnIdentity { first_try_ms: number.into(), id: TxnId(u128::from(number).to_le_bytes()) }
}

fn parse_footprint(text: &str) -> Footprint {
    let list_keys = |is_selected: fn(&u8) -> bool| {
        text.bytes().filter(is_selected).map(|letter| Key::from(vec![letter.to_ascii_uppercase()]))
    };
    let mutations = list_keys(u8::is_ascii_uppercase).map(|key| Mutation::Delete { key });
    let spans = list_keys(u8::is_ascii_lowercase).map(|key| KeyRange::from_key(&key));
    let spans = spans.chain(text.contains('*').then(KeyRange::default));
    Footprint::new(&Vec::from_iter(mutations), &Vec::from_iter(spans))
}

#[derive(Default)]
struct Fixture {
    table: LockTable<u32>,
    now: MonotonicTime,
    refusals: Vec<(u32, Refusal)>,
}

/// Each step returns the transactions that it has granted.
impl Fixture {
    fn submit(
        &mut self,
        number: u32,
        footprint: &str,
        hold: Hold,
        holds_other_keys: bool,
    ) -> Vec<u32> {
        let (owner, footprint) = (get_owner(number), parse_footprint(footprint));
        let deadline = self.now + MAX_LOCK_WAIT;
        let request =
            Request { owner, footprint, hold, holds_other_keys, deadline, payload: number };
        self.table.submit(request, self.now);
        self.take_grants()
    }

    fn request(&mut self, number: u32, footprint: &str, hold: Hold) -> Vec<u32> {
        self.submit(number, footprint, hold, false)
    }

    fn release(&mut self, number: u32, hold: Hold) -> Vec<u32> {
        self.table.release(get_owner(number).id, hold, self.now);
        self.take_grants()
    }

    fn advance(&mut self, duration: Duration) -> Vec<u32> {
        self.now = self.now + duration;
        self.table.expire(self.now);
        self.take_grants()
    }

    fn take_grants(&mut self) -> Vec<u32> {
        let answers = std::iter::from_fn(|| self.table.poll_answer());
        let select_grant = |(number, answer): (u32, Result<(), Refusal>)| {
            answer.map(|()| number).map_err(|refusal| self.refusals.push((number, refusal))).ok()
        };
        answers.filter_map(select_grant).collect()
    }
}

#[test]
fn only_a_write_conflicts() {
    let cases = [
        ("A", "A", true),
        ("A", "a", true),
        ("A", "*", true),
        ("aA", "a", true),
        ("AB", "bC", true),
        ("A", "B", false),
        ("a", "a", false),
        ("a", "*", false),
        ("*", "*", false),
    ];
    for (left, right, is_conflict) in cases {
        for (held, requested) in [(left, right), (right, left)] {
            let mut fixture = Fixture::default();
            assert_eq!(fixture.request(1, held, LOCK), [1]);
            let footprint = parse_footprint(requested);
            assert!(!fixture.table.has_logged_conflict(get_owner(2).id, &footprint));
            fixture.table.mark_logged(get_owner(1).id);
            assert_eq!(fixture.table.has_logged_conflict(get_owner(2).id, &footprint), is_conflict);
            assert_eq!(
                fixture.request(2, requested, LOCK).is_empty(),
                is_conflict,
                "{held} {requested}"
            );
            assert_eq!(fixture.release(1, LOCK).is_empty(), !is_conflict, "{held} {requested}");
        }
    }
}

#[test]
fn queue_is_served_in_order_of_arrival_and_commits_pass_it() {
    let mut fixture = Fixture::default();
    assert_eq!(fixture.request(9, "A", LOCK), [9]);
    for (number, hold) in
        [(8, LOCK), (3, Hold::Reservation), (20, Hold::Nothing), (21, Hold::Nothing)]
    {
        assert_eq!(fixture.request(number, "A", hold), []);
    }
    assert_eq!(fixture.release(9, LOCK), [20, 21, 8]);
    assert_eq!(fixture.release(8, LOCK), [3]);
}

#[test]
fn queued_request_blocks_none_of_its_other_keys() {
    let mut fixture = Fixture::default();
    fixture.request(1, "A", LOCK);
    assert_eq!(fixture.request(2, "AB", LOCK), []);
    assert_eq!(fixture.request(3, "B", LOCK), [3]);
    // Once it is next for one key it is next for all, so the two keys cannot be taken in turn.
    assert_eq!(fixture.release(1, LOCK), []);
    assert_eq!(fixture.request(4, "A", LOCK), []);
    assert_eq!(fixture.release(3, LOCK), [2]);
}

#[test]
fn request_with_other_keys_waits_only_if_it_is_the_oldest() {
    let mut fixture = Fixture::default();
    fixture.request(5, "A", LOCK);
    fixture.request(3, "A", LOCK);
    [6, 4, 2]
        .into_iter()
        .for_each(|number| assert_eq!(fixture.submit(number, "A", LOCK, true), []));
    assert_eq!(fixture.refusals, [6, 4].map(|number| (number, Refusal::Busy)));
    assert_eq!(fixture.release(5, LOCK), [2]);
    assert_eq!(fixture.release(2, LOCK), [3]);
}

#[test]
fn writer_is_not_starved_by_overlapping_readers() {
    let mut fixture = Fixture::default();
    fixture.request(1, "a", LOCK);
    fixture.request(2, "*", LOCK);
    assert_eq!(fixture.request(3, "A", Hold::Nothing), []);
    assert_eq!(fixture.release(1, LOCK), []);
    assert_eq!(fixture.request(4, "a", LOCK), []);
    assert_eq!(fixture.release(2, LOCK), [3, 4]);
}

#[test]
fn reservation_keeps_its_keys_for_its_owner_until_it_expires() {
    let mut fixture = Fixture::default();
    fixture.request(5, "A", Hold::Reservation);
    fixture.request(6, "A", Hold::Nothing);
    fixture.submit(1, "A", Hold::Reservation, true);
    assert_eq!(fixture.submit(5, "AB", LOCK, true), [5], "the older waiter does not displace it");
    assert_eq!(fixture.release(5, Hold::Reservation), []);
    assert_eq!(fixture.release(5, LOCK), [6, 1]);

    fixture.request(7, "A", Hold::Reservation);
    fixture.request(8, "A", Hold::Nothing);
    assert_eq!(fixture.request(1, "A", Hold::Nothing), [1, 8, 7]);
    fixture.request(9, "A", Hold::Nothing);
    assert_eq!(fixture.advance(RESERVATION_TIMEOUT), [9]);
    assert!(fixture.table.is_empty() && fixture.refusals.is_empty());
}

#[test]
fn reservation_of_a_range_yields_to_other_holders_but_not_to_its_successors() {
    let mut fixture = Fixture::default();
    fixture.request(5, "*", Hold::Reservation);
    assert_eq!(fixture.submit(1, "A", LOCK, true), []);
    assert_eq!(fixture.submit(5, "*", LOCK, true), [5]);

    fixture.request(6, "b", Hold::Reservation);
    assert_eq!(fixture.submit(6, "B", LOCK, true), []);
    assert_eq!(fixture.refusals, [(6, Refusal::Busy)]);
}

#[test]
fn two_tries_of_one_transaction_exclude_each_other() {
    let mut fixture = Fixture::default();
    fixture.request(1, "a", LOCK);
    assert_eq!(fixture.submit(1, "a", LOCK, true), []);
    assert_eq!(fixture.refusals, [(1, Refusal::Busy)]);
    assert_eq!(fixture.request(1, "", Hold::Nothing), []);
    assert_eq!(fixture.release(1, LOCK), [1]);
}

#[test]
fn excess_over_the_service_rate_is_refused_on_arrival() {
    let (mut fixture, mut holder, mut late_refusal_count) = (Fixture::default(), 0, 0);
    fixture.request(holder, "A", LOCK);
    for step in 0..2000 {
        fixture.refusals.clear();
        (1..=3).for_each(|index| _ = fixture.request(3 * step + index, "A", LOCK));
        let early_refusal_count = fixture.refusals.len();
        fixture.advance(Duration::from_millis(10));
        let [successor] = fixture.release(holder, LOCK)[..] else { panic!("step {step} is idle") };
        assert!(successor > std::mem::replace(&mut holder, successor));
        late_refusal_count += fixture.refusals.len() - early_refusal_count;
    }
    assert_eq!(fixture.refusals, [5999, 6000].map(|it| (it, Refusal::Contended("A".into()))));
    assert_eq!(late_refusal_count, 0);
}

#[test]
fn admitted_request_has_time_left_after_its_expected_wait() {
    let mut fixture = Fixture::default();
    (0..=200).for_each(|number| _ = fixture.request(number, "A", LOCK));
    for holder in 0..100 {
        fixture.advance(Duration::from_millis(10));
        fixture.release(holder, LOCK);
    }
    // The remaining 100 requests take 1 s.
    let (queue, now) = (&fixture.table.queues[&Key::from("A")], fixture.now);
    assert!(!queue.can_serve(now + Duration::from_millis(1100), now));
    assert!(queue.can_serve(now + Duration::from_millis(1600), now));
}

/// Transactions lock two regions as a coordinator does, with their steps in random order. No time
/// passes, so a deadlock would not be broken by a timeout.
#[test]
fn random_transactions_exclude_each_other_and_all_finish() {
    const TXN_COUNT: u32 = 12;
    for seed in 0..500 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut draw_footprint =
            || String::from_iter("AABCabc*".chars().choose_multiple(random, 2));
        let footprints =
            Vec::from_iter((0..TXN_COUNT).map(|_| [draw_footprint(), draw_footprint()]));
        let mut regions = <[Fixture; 2]>::default();
        let mut holders = <[BTreeSet<u32>; 2]>::default();
        // The transactions that can take a step, each with the region that it locks next.
        let mut runnable =
            BTreeMap::from_iter((0..TXN_COUNT).map(|it| (it, random.random_range(0..2))));
        let mut finished_count = 0;
        while let Some((&number, &region)) = runnable.iter().choose(random) {
            runnable.remove(&number);
            let (mut grants, other): ([Vec<u32>; 2], usize) = (Default::default(), 1 - region);
            let mut must_release = holders[region].remove(&number);
            if must_release {
                finished_count += 1;
                grants[region] = regions[region].release(number, LOCK);
            } else {
                let footprint = &footprints[number as usize][region];
                grants[region] = regions[region].submit(
                    number,
                    footprint,
                    LOCK,
                    holders[other].contains(&number),
                );
                must_release = regions[region].refusals.pop().is_some();
                runnable.extend(must_release.then_some((number, region)));
            }
            if must_release && holders[other].remove(&number) {
                grants[other] = regions[other].release(number, LOCK);
            }
            for (region, number) in (0..2).flat_map(|it| grants[it].iter().map(move |n| (it, *n))) {
                let mut index = FootprintIndex::default();
                let get_footprint =
                    |number: u32| parse_footprint(&footprints[number as usize][region]);
                holders[region]
                    .iter()
                    .for_each(|it| index.insert(get_owner(*it).id, &get_footprint(*it)));
                assert_eq!(index.list_conflicts(&get_footprint(number)).count(), 0, "seed {seed}");
                holders[region].insert(number);
                runnable.insert(number, 1 - region);
            }
        }
        assert_eq!(finished_count, TXN_COUNT, "seed {seed}");
        assert!(regions.iter().all(|it| it.table.is_empty() && it.table.queues.is_empty()));
    }
}
