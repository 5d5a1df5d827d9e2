//! Certification and registration of stores in the placement log, and the start that the stores of
//! other zones confirm instead.
//!
//! The two stores of zone 0 restart from any earlier disks, and two stores join. The placement log is
//! one durable state, which `witness_sets` justifies. Requests stay in the network forever. The
//! witnesses of one request or start answer in one step: those that count forget nothing, so each
//! would repeat an earlier answer then.

use stateright::{Model, Property};

use crate::Rules;
use crate::lineage::{Stamp, TrackedStamp};

/// Indexed by store, in the order of joining.
const ZONES: [u8; STORE_COUNT] = [0, 0, 1, 2, 1, 2];
const STORE_COUNT: usize = 6;
const INITIAL_STORE_COUNT: usize = 4;
/// The first stores, which are those of zone 0.
const RESTORED_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Rule {
    CertificationNeedsLog,
    LogRefusesLateStamp,
    LogRefusesOldLineage,
    LeaderSyncsPeerStamps,
    OtherZoneSyncsLeaderStamp,
    /// The store of another zone also syncs the stamps of the leader's peers in the leader's zone.
    OtherZoneSyncsPeerStamps,
    StoreRefusesLateStamp,
    StoreRefusesOldLineage,
    StoreSyncsRegistration,
    StartNeedsEveryStoreOfOtherZones,
    /// A store that knows a store which the starting one does not list gives no answer.
    OutdatedListGetsNoAnswer,
    /// Older stores of two zones know a new store before it takes part in a certification.
    NewStoreIsKnownInTwoZones,
}

pub struct StoreStarts {
    pub rules: Rules<Rule>,
    pub max_restart_count: u8,
}

/// What a store has synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Disk {
    /// The newest stamp of each store of zone 0, which may be this store.
    stamps: [Stamp; RESTORED_COUNT],
    known_store_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    leader: u8,
    /// The stamp of store 0, and that of store 1 if it is the leader.
    stamps: [Option<TrackedStamp>; RESTORED_COUNT],
    is_certified: bool,
    /// The leader has restarted before the last answer.
    is_abandoned: bool,
}

impl Request {
    fn list_stamps(self) -> impl Iterator<Item = (usize, Stamp)> {
        (0..RESTORED_COUNT).filter_map(move |store| Some((store, self.stamps[store]?.stamp)))
    }

    fn has_lost_stamp(self) -> bool {
        self.stamps.iter().flatten().any(|it| it.is_lost)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; STORE_COUNT],
    /// Every state that the disks of zone 0 have had.
    copies: [Vec<Disk>; RESTORED_COUNT],
    is_starting: [bool; STORE_COUNT],
    log_stamps: [Stamp; RESTORED_COUNT],
    request: Option<Request>,
    store_count: u8,
    restart_count: u8,
}

impl State {
    fn get_stamp(&self, store: usize) -> Stamp {
        self.disks[store].stamps[store]
    }

    fn is_serving(&self, store: usize) -> bool {
        !self.is_starting[store]
    }

    fn sync_disk(&mut self, store: usize, mut disk: Disk) {
        if let Some(copies) = self.copies.get_mut(store) {
            disk.stamps[store] = disk.stamps[store].add_record(copies.len());
            copies.push(disk);
        }
        self.disks[store] = disk;
    }

    fn sync_changes(&mut self, store: usize, disk: Disk) {
        if disk != self.disks[store] {
            self.sync_disk(store, disk);
        }
    }

    fn start_serving(&mut self, store: usize) {
        self.is_starting[store] = false;
        let lineage = self.get_stamp(store);
        if let Some(tracked) = self.request.as_mut().and_then(|it| it.stamps[store].as_mut()) {
            tracked.record_serving(lineage);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// `informed_stores` sync the list that names the new store.
    JoinStore {
        informed_stores: [usize; 2],
    },
    /// Store 0 and `leader` sync a write, and `leader` requests its certification.
    Write {
        leader: u8,
    },
    /// The log, the leader and `witness`, which is in another zone than the leader, accept the request.
    Certify {
        witness: usize,
    },
    Restart {
        store: usize,
        copy_index: usize,
    },
    RegisterInLog {
        store: usize,
    },
    RegisterAtStores {
        store: usize,
    },
}

impl StoreStarts {
    fn create_request(&self, state: &mut State, leader: u8) -> Request {
        let stamps = std::array::from_fn(|store| {
            (store == 0 || store == usize::from(leader)).then(|| {
                state.sync_disk(store, state.disks[store]);
                TrackedStamp::new(state.get_stamp(store))
            })
        });
        Request { leader, stamps, is_certified: false, is_abandoned: false }
    }

    fn sync_request(&self, state: &mut State, witness: usize) -> Option<()> {
        let (request, mut disk) = (state.request?, state.disks[witness]);
        let leader = usize::from(request.leader);
        for (store, stamp) in request.list_stamps() {
            if leader == witness
                || leader == store
                || self.rules.has_rule(Rule::OtherZoneSyncsPeerStamps)
            {
                self.rules.check_rule(
                    Rule::StoreRefusesLateStamp,
                    disk.stamps[store].merge_stamp(stamp),
                )?;
            }
        }
        disk.known_store_count = disk.known_store_count.max(request.leader + 1);
        state.sync_changes(witness, disk);
        Some(())
    }

    fn register_at_store(&self, state: &mut State, store: usize, witness: usize) -> Option<()> {
        let (lineage, mut disk) = (state.get_stamp(store), state.disks[witness]);
        let listed_count = state.disks[store].known_store_count;
        self.rules
            .check_rule(Rule::OutdatedListGetsNoAnswer, disk.known_store_count <= listed_count)?;
        self.rules
            .check_rule(Rule::StoreRefusesOldLineage, lineage.covers_stamp(disk.stamps[store]))?;
        if self.rules.has_rule(Rule::StoreSyncsRegistration) {
            disk.stamps[store] = lineage;
            state.sync_changes(witness, disk);
        }
        Some(())
    }
}

impl Model for StoreStarts {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (stamps, store_count) = (Default::default(), INITIAL_STORE_COUNT as u8);
        let disk = Disk { stamps, known_store_count: store_count };
        vec![State {
            disks: [disk; STORE_COUNT],
            copies: [vec![disk], vec![disk]],
            is_starting: [false; STORE_COUNT],
            log_stamps: stamps,
            request: None,
            store_count,
            restart_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let stores = 0..usize::from(state.store_count);
        let list_other_zones =
            |store: usize| stores.clone().filter(move |it| ZONES[*it] != ZONES[store]);
        if let Some(request) = state.request {
            let witnesses = list_other_zones(request.leader.into())
                .filter(|_| !request.is_certified && !request.is_abandoned);
            actions.extend(witnesses.map(|witness| Action::Certify { witness }));
        } else {
            let leaders = (0..state.store_count)
                .filter(|it| state.is_serving(0) && state.is_serving(usize::from(*it)));
            actions.extend(leaders.map(|leader| Action::Write { leader }));
            for first in stores.clone().filter(|_| stores.end < STORE_COUNT) {
                let pairs = list_other_zones(first).filter(|it| *it > first).map(|it| [first, it]);
                actions.extend(pairs.map(|informed_stores| Action::JoinStore { informed_stores }));
            }
        }
        for store in 0..RESTORED_COUNT {
            if state.restart_count < self.max_restart_count {
                let indexes = 0..state.copies[store].len();
                actions.extend(indexes.map(|copy_index| Action::Restart { store, copy_index }));
            }
            if !state.is_serving(store) {
                actions.push(Action::RegisterInLog { store });
                actions.push(Action::RegisterAtStores { store });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::JoinStore { informed_stores } => {
                let known_store_count = state.store_count + 1;
                let informed_stores = (informed_stores.into_iter())
                    .filter(|_| self.rules.has_rule(Rule::NewStoreIsKnownInTwoZones));
                for store in informed_stores.chain([state.store_count.into()]) {
                    state.sync_changes(store, Disk { known_store_count, ..state.disks[store] });
                }
                state.store_count = known_store_count;
            }
            Action::Write { leader } => {
                state.request = Some(self.create_request(&mut state, leader))
            }
            Action::Certify { witness } => {
                for (store, stamp) in state
                    .request?
                    .list_stamps()
                    .filter(|_| self.rules.has_rule(Rule::CertificationNeedsLog))
                {
                    self.rules.check_rule(
                        Rule::LogRefusesLateStamp,
                        state.log_stamps[store].merge_stamp(stamp),
                    )?;
                }
                if self.rules.has_rule(Rule::LeaderSyncsPeerStamps) {
                    self.sync_request(&mut state, previous.request?.leader.into())?;
                }
                if self.rules.has_rule(Rule::OtherZoneSyncsLeaderStamp) {
                    self.sync_request(&mut state, witness)?;
                }
                state.request.as_mut()?.is_certified = true;
            }
            Action::Restart { store, copy_index } => {
                state.restart_count += 1;
                state.sync_disk(store, state.copies[store][copy_index]);
                state.is_starting[store] = true;
                if let Some(request) = &mut state.request {
                    request.is_abandoned |=
                        store == usize::from(request.leader) && !request.is_certified;
                }
            }
            Action::RegisterInLog { store } => {
                let lineage = state.get_stamp(store);
                self.rules.check_rule(
                    Rule::LogRefusesOldLineage,
                    lineage.covers_stamp(state.log_stamps[store]),
                )?;
                state.log_stamps[store] = lineage;
                state.start_serving(store);
            }
            Action::RegisterAtStores { store } => {
                let skipped_count =
                    usize::from(!self.rules.has_rule(Rule::StartNeedsEveryStoreOfOtherZones));
                let listed_count = usize::from(state.disks[store].known_store_count);
                for witness in RESTORED_COUNT..listed_count - skipped_count {
                    self.register_at_store(&mut state, store, witness)?;
                }
                state.start_serving(store);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no certified stamp is lost", |_, state: &State| {
                !state.request.is_some_and(|it| it.is_certified && it.has_lost_stamp())
            }),
            Property::sometimes("a new store's request is certified", |_, state: &State| {
                state.request.is_some_and(|it| {
                    it.is_certified && usize::from(it.leader) >= INITIAL_STORE_COUNT
                })
            }),
            Property::sometimes("an old disk serves without the log", |_, state: &State| {
                state.request.is_some_and(Request::has_lost_stamp)
                    && state.log_stamps == <[Stamp; RESTORED_COUNT]>::default()
            }),
        ]
    }
}
