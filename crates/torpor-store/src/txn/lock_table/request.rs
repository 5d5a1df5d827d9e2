//! What a lock table is asked, and what it answers.

use std::time::Duration;

use smallvec::SmallVec;
use torpor_proto::keys::merge_ranges;
use torpor_proto::request::ClientId;
use torpor_proto::txn::{AttemptId, Mutation, Txn, TxnIdentity};
use torpor_proto::{Key, KeyRange, MonotonicTime};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Mode {
    Write,
    /// Shared with other adds.
    Add,
    Read,
}

impl Mode {
    pub const COUNT: usize = 3;

    pub fn list_conflicting_modes(self) -> &'static [Self] {
        match self {
            Self::Write => &[Self::Write, Self::Add, Self::Read],
            Self::Add => &[Self::Read, Self::Write],
            Self::Read => &[Self::Write, Self::Add],
        }
    }
}

/// The keys that a transaction uses in one region.
#[derive(Clone, Default)]
pub(crate) struct Footprint {
    /// Strictly ascending by key.
    pub(super) keys: SmallVec<[(Key, Mode); 2]>,
    /// The read ranges of more than one key, ascending and disjoint.
    pub(super) ranges: Vec<KeyRange>,
}

impl Footprint {
    pub fn new(mutations: &[Mutation], read_spans: &[KeyRange]) -> Self {
        let written_keys = mutations
            .iter()
            .map(|it| (it.key().clone(), if it.is_add() { Mode::Add } else { Mode::Write }));
        let read_keys = read_spans.iter().filter_map(KeyRange::as_single_key);
        let ranges = read_spans.iter().filter(|span| span.as_single_key().is_none());
        let mut footprint =
            Self { keys: SmallVec::new(), ranges: merge_ranges(ranges.cloned().collect()) };
        footprint.add_keys(written_keys.chain(read_keys.map(|key| (key.clone(), Mode::Read))));
        footprint
    }

    pub fn from_txn(txn: &Txn) -> Self {
        let mut footprint = Self::new(&txn.mutations, &txn.read_set.spans);
        footprint.add_keys(txn.conditions.iter().map(|it| (it.key.clone(), Mode::Read)));
        footprint
    }

    pub fn from_written_keys(keys: &[Key]) -> Self {
        let mut footprint = Self::default();
        footprint.add_keys(keys.iter().map(|key| (key.clone(), Mode::Write)));
        footprint
    }

    pub(super) fn add_keys(&mut self, keys: impl IntoIterator<Item = (Key, Mode)>) {
        self.keys.extend(keys);
        self.keys.sort_unstable();
        // Any two different modes together conflict with every mode.
        self.keys.dedup_by(|later, earlier| {
            let is_same_key = later.0 == earlier.0;
            if is_same_key && later.1 != earlier.1 {
                earlier.1 = Mode::Write;
            }
            is_same_key
        });
    }

    pub fn make_adds_exclusive(&mut self) {
        self.keys.iter_mut().filter(|it| it.1 == Mode::Add).for_each(|it| it.1 = Mode::Write);
    }

    pub(super) fn covers_key(&self, key: &Key) -> bool {
        self.keys.binary_search_by(|(other, _)| other.cmp(key)).is_ok() || self.has_range_with(key)
    }

    pub(super) fn has_range_with(&self, key: &Key) -> bool {
        let index = self.ranges.partition_point(|range| range.start <= key);
        index > 0 && self.ranges[index - 1].contains(key)
    }
}

/// What a request keeps once it is granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hold {
    /// It only needs a moment in which its keys are free, so it passes the requests that wait.
    Nothing,
    /// The keys, until its transaction commits, locks or releases them, or the reservation expires.
    Reservation,
    /// The keys, until the attempt is resolved.
    Lock(AttemptId),
}

pub(crate) struct Request<T> {
    /// Its order is the transactions' order of age.
    pub owner: TxnIdentity,
    pub footprint: Footprint,
    pub hold: Hold,
    /// The owner may hold keys in other regions, which its wait here would block too.
    pub holds_other_keys: bool,
    /// Set for the reservation of a read. Its client resends it after `Busy`, and keeps its age after
    /// `Contended`. Other requests do not keep their age, so none may replace them in a full queue.
    pub reserving_client: Option<ClientId>,
    /// How long a `Hold::Reservation` lasts.
    pub lifetime: Duration,
    /// The caller has left by then.
    pub deadline: MonotonicTime,
    pub payload: T,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The owner must release its other keys, if it has any, and send the request again.
    Busy,
    /// The key has more requests than it can serve in time.
    Contended(Key),
}
