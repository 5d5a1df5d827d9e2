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
    /// The sender of the next reservations.
    client: ClientId,
    /// Of the next requests. The default is `MAX_LOCK_WAIT`.
    timeout: Option<Duration>,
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
        let deadline = self.now + self.timeout.unwrap_or(MAX_LOCK_WAIT);
        let reserving_client = (hold == Hold::Reservation).then_some(self.client);
        let request = Request {
            owner,
            footprint,
            hold,
            holds_other_keys,
            reserving_client,
            lifetime: RESERVATION_TIMEOUT,
            deadline,
            payload: number,
        };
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
fn withdrawn_reservation_leaves_the_queue_at_any_position() {
    for withdrawn in 1..=4 {
        let mut fixture = Fixture::default();
        let mut grants =
            Vec::from_iter((1..=5).flat_map(|it| fixture.request(it, "A", Hold::Reservation)));
        fixture.table.withdraw_reservation(get_owner(withdrawn).id, fixture.now);
        grants.extend(fixture.take_grants());
        let others = Vec::from_iter((1..=5).filter(|number| *number != withdrawn));
        grants.extend(others.iter().flat_map(|number| fixture.release(*number, Hold::Reservation)));
        grants.retain(|number| (*number, withdrawn) != (1, 1));
        assert_eq!(grants, others);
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
    for (number, timeout_ms) in [(201, 1100), (202, 1600)] {
        fixture.timeout = Some(Duration::from_millis(timeout_ms));
        fixture.request(number, "A", LOCK);
    }
    assert_eq!(fixture.refusals, [(201, Refusal::Contended("A".into()))]);
}

#[test]
fn full_queue_refuses_its_youngest_reservation_for_an_older_request() {
    // With this timeout, a new queue admits three requests.
    let mut fixture = Fixture { timeout: Some(Duration::from_millis(1)), ..Fixture::default() };
    for (number, hold) in [(10, LOCK), (40, Hold::Reservation), (90, LOCK)] {
        fixture.request(number, "A", hold);
    }
    for number in [30, 50, 20, 35] {
        fixture.request(number, "A", Hold::Reservation);
    }
    fixture.timeout = Some(Duration::from_micros(100));
    fixture.request(1, "A", Hold::Reservation);
    assert_eq!(fixture.refusals, [50, 40, 35, 1].map(|it| (it, Refusal::Contended("A".into()))));
    assert_eq!(fixture.release(10, LOCK), [20]);
    assert_eq!(fixture.release(20, Hold::Reservation), [90]);
    assert_eq!(fixture.release(90, LOCK), [30]);
}

/// The queue admits a fifth of the clients. Each reserves again directly after its commit, which is
/// when the queue has room, or 1 s after a refusal.
#[test]
fn clients_that_keep_their_age_across_refusals_commit_equally_often() {
    const CLIENT_COUNT: u32 = 1000;
    const STEP_COUNT: u32 = 10 * CLIENT_COUNT;
    let (mut fixture, mut holder) = (Fixture::default(), 0);
    let (mut retries, mut commit_counts) = (VecDeque::new(), [0; CLIENT_COUNT as usize]);
    (0..CLIENT_COUNT).for_each(|number| _ = fixture.request(number, "A", Hold::Reservation));
    for step in 1..=STEP_COUNT {
        fixture.advance(Duration::from_millis(10));
        let client = holder % CLIENT_COUNT;
        commit_counts[client as usize] += 1;
        [holder] = fixture.release(holder, Hold::Reservation).try_into().expect("one is granted");
        fixture.request(step * CLIENT_COUNT + client, "A", Hold::Reservation);
        while let Some((_, number)) = retries.pop_front_if(|(due_step, _)| *due_step == step) {
            fixture.request(number, "A", Hold::Reservation);
        }
        retries.extend(fixture.refusals.drain(..).map(|(number, _)| (step + 100, number)));
    }
    let counts = BTreeSet::from(commit_counts);
    assert!(counts.iter().all(|count| (9..=13).contains(count)), "commit counts are {counts:?}");
}

#[test]
fn expired_reservation_restarts_the_queued_reservations_of_its_client() {
    let mut fixture = Fixture::default();
    for (number, client, hold) in [
        (1, 7, Hold::Reservation),
        (2, 7, Hold::Reservation),
        (3, 8, Hold::Reservation),
        (4, 7, Hold::Reservation),
        (5, 7, LOCK),
    ] {
        fixture.client = ClientId(client);
        fixture.request(number, "A", hold);
    }
    assert_eq!(fixture.advance(RESERVATION_TIMEOUT), [3]);
    assert_eq!(fixture.refusals, [2, 4].map(|number| (number, Refusal::Busy)));
    assert_eq!(fixture.release(3, Hold::Reservation), [5]);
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
                assert_eq!(
                    index.list_conflicts(&get_footprint(number), |_, _| true).count(),
                    0,
                    "seed {seed}"
                );
                holders[region].insert(number);
                runnable.insert(number, 1 - region);
            }
        }
        assert_eq!(finished_count, TXN_COUNT, "seed {seed}");
        assert!(regions.iter().all(|it| it.table.is_empty() && it.table.queues.is_empty()));
    }
}

#[test]
fn repeated_reservation_ends_when_the_first_would() {
    let mut fixture = Fixture::default();
    assert_eq!(fixture.request(1, "A", Hold::Reservation), [1]);
    assert_eq!(fixture.request(2, "A", Hold::Nothing), [0; 0]);
    for footprint in ["A", "B"] {
        assert_eq!(fixture.advance(RESERVATION_TIMEOUT * 2 / 5), [0; 0]);
        assert_eq!(fixture.request(1, footprint, Hold::Reservation), [1]);
    }
    assert_eq!(fixture.advance(RESERVATION_TIMEOUT / 5), [2]);
}

#[test]
fn parked_request_is_refused_at_its_deadline_and_never_runs_later() {
    let mut fixture = Fixture::default();
    assert_eq!(fixture.request(1, "A", LOCK), [1]);
    for number in [2, 1] {
        assert_eq!(fixture.request(number, "A", Hold::Nothing), [0; 0]);
    }
    fixture.advance(MAX_LOCK_WAIT);
    assert_eq!(fixture.refusals, [(2, Refusal::Contended("A".into())), (1, Refusal::Busy)]);
    assert_eq!(fixture.release(1, LOCK), [0; 0]);
}
