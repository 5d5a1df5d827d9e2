//! Self-clocked fair queueing in two levels: among identities, and among the connections of each.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use torpor_proto::requester::{ClientIdentity, Requester};

/// The position of a requester's first waiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    /// In the virtual time of its identity.
    finish_time: u64,
    pub requester: Requester,
    cost: u64,
}

#[derive(Default)]
struct IdentitySchedule {
    /// In the virtual time of all identities.
    start_time: u64,
    /// Not empty between calls.
    turns: BTreeSet<Turn>,
    virtual_time: u64,
}

impl IdentitySchedule {
    fn find_finish_time(&self) -> Option<u64> {
        Some(self.start_time + self.turns.first()?.cost)
    }
}

#[derive(Default)]
pub(crate) struct FairSchedule {
    identities: FxHashMap<ClientIdentity, IdentitySchedule>,
    /// Each identity, by the virtual time at which its first turn would finish.
    order: BTreeSet<(u64, ClientIdentity)>,
    virtual_time: u64,
}

impl FairSchedule {
    pub fn find_next_turn(&self) -> Option<Turn> {
        self.identities[&self.order.first()?.1].turns.first().copied()
    }

    pub fn list_turns(&self) -> Vec<Turn> {
        let schedules = self.order.iter().map(|(_, identity)| &self.identities[identity]);
        schedules.flat_map(|schedule| &schedule.turns).copied().collect()
    }

    /// `requester` must have no turn.
    pub fn add_requester(&mut self, requester: Requester, cost: u64) {
        self.update_identity(requester.identity, |schedule| {
            let finish_time = schedule.virtual_time + cost;
            schedule.turns.insert(Turn { finish_time, requester, cost });
        });
    }

    /// Replaces `turn` with that of the requester's next waiter, if it has one, and returns the new turn.
    /// A waiter that is not served costs its requester nothing.
    pub fn finish_turn(
        &mut self,
        turn: Turn,
        is_served: bool,
        next_cost: Option<u64>,
    ) -> Option<Turn> {
        let start_time = turn.finish_time - if is_served { 0 } else { turn.cost };
        let next_turn = next_cost.map(|cost| Turn { finish_time: start_time + cost, cost, ..turn });
        let mut virtual_time = self.virtual_time;
        self.update_identity(turn.requester.identity, |schedule| {
            schedule.turns.remove(&turn);
            schedule.turns.extend(next_turn);
            if is_served {
                schedule.virtual_time = schedule.virtual_time.max(turn.finish_time);
                schedule.start_time += turn.cost;
                virtual_time = virtual_time.max(schedule.start_time);
            }
        });
        self.virtual_time = virtual_time;
        next_turn
    }

    fn update_identity(
        &mut self,
        identity: ClientIdentity,
        update: impl FnOnce(&mut IdentitySchedule),
    ) {
        let start_time = self.virtual_time;
        let schedule = (self.identities.entry(identity))
            .or_insert_with(|| IdentitySchedule { start_time, ..Default::default() });
        if let Some(finish_time) = schedule.find_finish_time() {
            self.order.remove(&(finish_time, identity));
        }
        update(schedule);
        match schedule.find_finish_time() {
            Some(finish_time) => _ = self.order.insert((finish_time, identity)),
            None => _ = self.identities.remove(&identity),
        }
    }
}
