//! Runs each replica of a group in lockstep with one that is built on `raft-rs`, on random schedules with lost,
//! repeated and reordered messages, crashes, snapshots and changes of the configuration.
//!
//! `TORPOR_LOCKSTEP_SEEDS=A..B` chooses other schedules.

mod host;
mod pair;
mod reference;

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use strum::{EnumIter, IntoEnumIterator};
use torpor_proto::raft::{Entry, LogPosition, RaftMessage, WonElection};
use torpor_proto::{LogIndex, ReplicaId, Term};
use torpor_raft::Configuration;

use crate::host::{Host, create_initial_disk};

const REPLICA_COUNT: u32 = 5;
const STEP_COUNT: usize = 2000;

#[derive(Clone)]
enum Body {
    Raft(RaftMessage),
    Snapshot(Term, LogPosition, Configuration),
    Commit(LogPosition),
    Claim(WonElection),
    Suffix(LogPosition, Vec<Entry>),
}

#[derive(Clone)]
struct Packet {
    from: ReplicaId,
    to: ReplicaId,
    body: Body,
}

/// The schedules must reach each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
enum Event {
    Commit,
    Election,
    Rejection,
    Snapshot,
    Rebase,
    Extension,
    JointConfiguration,
    Demotion,
    RestoredLeader,
    StoredRead,
    Confirmation,
    Withdrawal,
    Burst,
}

/// The network, and the checks of Raft's two invariants.
struct Environment<'a> {
    rng: SmallRng,
    packets: Vec<Packet>,
    leaders: BTreeMap<Term, ReplicaId>,
    applied_entries: BTreeMap<LogIndex, Entry>,
    event_counts: &'a mut BTreeMap<Event, u64>,
}

impl Environment<'_> {
    fn count_if(&mut self, has_occurred: bool, event: Event) {
        *self.event_counts.entry(event).or_default() += u64::from(has_occurred);
    }

    fn record_leader(&mut self, term: Term, leader: ReplicaId) {
        assert_eq!(*self.leaders.entry(term).or_insert(leader), leader, "leader of term {term}");
    }

    fn record_applied(&mut self, index: LogIndex, entry: &Entry) {
        self.count_if(!self.applied_entries.contains_key(&index), Event::Commit);
        let first = self.applied_entries.entry(index).or_insert_with(|| entry.clone());
        assert!(first == entry, "two replicas have applied different entries at {index}");
    }

    /// Mostly takes the oldest packet, and sometimes leaves a copy.
    fn take_packet(&mut self, fault_rate: f64) -> Packet {
        let is_reordered = self.rng.random_bool(fault_rate);
        let offset = if is_reordered { self.rng.random_range(0..self.packets.len()) } else { 0 };
        let packet = self.packets.remove(offset);
        if self.rng.random_bool(fault_rate / 2.0) {
            self.packets.push(packet.clone());
        }
        packet
    }
}

fn run_schedule(seed: u64, event_counts: &mut BTreeMap<Event, u64>) {
    let (packets, leaders, applied_entries) = Default::default();
    let rng = SmallRng::seed_from_u64(seed);
    let env = &mut Environment { rng, packets, leaders, applied_entries, event_counts };
    let create_host = |id| Host::new(ReplicaId(id), create_initial_disk());
    let mut hosts = Vec::from_iter((1..=REPLICA_COUNT).map(create_host));
    let (fault_rate, mut isolated_replica) = (env.rng.random_range(0.0..0.3), ReplicaId(0));
    for _ in 0..STEP_COUNT {
        let mut host = &mut hosts[env.rng.random_range(0..REPLICA_COUNT as usize)];
        let is_fault = env.rng.random_bool(fault_rate);
        match env.rng.random_range(0..100) {
            0..35 if !env.packets.is_empty() => {
                let packet = env.take_packet(fault_rate);
                host = &mut hosts[packet.to.0 as usize - 1];
                if !is_fault && ![packet.from, packet.to].contains(&isolated_replica) {
                    host.handle_packet(packet, env);
                }
            }
            0..60 => host.lead(env),
            60..68 => host.sync(env),
            68..76 => host.flush(env),
            76..78 => host.write_log(),
            78..86 => host.manage_entries(env),
            86..90 => host.send_notice(env),
            90..94 => host.hibernate(env),
            94..97 if is_fault || !host.has_leader() => host.campaign(),
            97 if is_fault => host.restart(),
            98..100 if is_fault => isolated_replica.0 = env.rng.random_range(0..2 * REPLICA_COUNT),
            _ => {}
        }
        host.finish_step(env);
        if env.rng.random_bool(0.6) {
            host.flush(env);
            host.sync(env);
            host.finish_step(env);
        }
    }
}

#[test]
fn group_behaves_like_the_reference_on_random_schedules() {
    let seeds = std::env::var("TORPOR_LOCKSTEP_SEEDS").unwrap_or("0..2000".into());
    let (start, end) = seeds.split_once("..").expect("the seeds are A..B");
    let mut event_counts = BTreeMap::new();
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        let run = std::panic::AssertUnwindSafe(|| run_schedule(seed, &mut event_counts));
        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed} has failed");
    }
    println!("{event_counts:?}");
    for event in Event::iter() {
        assert!(event_counts.get(&event) > Some(&0), "no schedule has reached {event:?}");
    }
}
