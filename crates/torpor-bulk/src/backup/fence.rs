//! Keeps a delayed batch of a restore out of a cluster or a prefix that has been emptied for another one.
//!
//! No write to its own keys need conflict with such a batch. So each transaction also requires a row that
//! its run has written, which emptying deletes. That row is normally in the transaction's own region, which
//! then needs no lock. Until a run knows such a row, its [`Target`] supplies the requirement.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::TryStreamExt;
use parking_lot::Mutex;
use torpor_client::{
    Client, Condition, Error, Expected, Key, KeyRange, Mutation, Outcome, ScanOptions, Timestamp,
};
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::txn::Txn;

use super::restore::{create_occupied_error, read_marker_condition};
use super::run::{commit_prepared_txn, create_txn_id};

pub(crate) struct RunFence {
    pub id_prefix: TxnIdPrefix,
    target: Target,
    state: Mutex<FenceState>,
    /// Held by a transaction that requires no known row, so that those which wait can require its own.
    first_commit: tokio::sync::Mutex<()>,
}

enum Target {
    /// A transaction requires the run's marker.
    Cluster,
    /// It requires any row that precedes the run's last commit, or that the range is empty.
    Prefix(KeyRange),
}

#[derive(Default)]
struct FenceState {
    /// The commit timestamps of written rows, about one for each region.
    rows: BTreeMap<Key, Timestamp>,
    /// No other restore had started at this timestamp.
    owned_ts: Timestamp,
    /// The target has had a row that only another writer can delete.
    has_permanent_row: bool,
}

impl RunFence {
    pub fn for_cluster(id_prefix: TxnIdPrefix) -> Self {
        Self::new(id_prefix, Target::Cluster, FenceState::default())
    }

    /// At `resumed_ts`, `range` has had the rows of an interrupted run of this restore.
    pub fn for_prefix(range: KeyRange, resumed_ts: Option<Timestamp>) -> Self {
        let (owned_ts, has_permanent_row) = (resumed_ts.unwrap_or_default(), resumed_ts.is_some());
        let state = FenceState { rows: BTreeMap::new(), owned_ts, has_permanent_row };
        Self::new(rand::random(), Target::Prefix(range), state)
    }

    fn new(id_prefix: TxnIdPrefix, target: Target, state: FenceState) -> Self {
        Self { id_prefix, target, state: state.into(), first_commit: Default::default() }
    }

    /// `txn` has no condition of its own. Fails if the target has been emptied.
    pub async fn commit_txn(&self, client: &Client, txn: &mut Txn) -> Result<Outcome, Error> {
        let router = client.get_router();
        let region = router.get_region_range(txn.mutations[0].key(), client.get_timeout()).await?;
        // Each later condition on the row reads its value.
        let puts = txn.mutations.iter().filter(|mutation| mutation.value().is_some());
        let row = puts.min_by_key(|put| (put.get_expiry().is_some(), put.count_bytes())).cloned();
        let is_first = || row.is_some() && self.state.lock().rows.is_empty();
        loop {
            let _first_commit = match is_first() {
                true => Some(self.first_commit.lock().await).filter(|_| is_first()),
                false => None,
            };
            self.add_requirement(client, txn, &region).await?;
            let outcome = commit_prepared_txn(client, txn).await?;
            let mut state = self.state.lock();
            if !matches!(outcome, Outcome::ConditionFailed { .. }) {
                if let (Outcome::Committed(commit_ts), Some(row)) = (&outcome, &row) {
                    state.record_row(row, *commit_ts, &region);
                }
                return Ok(outcome);
            }
            // The run itself can have saved its marker or changed the row, and so can the users of a prefix.
            let Condition { key, expected } = txn.conditions.remove(0);
            if state.rows.get(&key).is_some_and(|it| expected == Expected::CommitTs(*it)) {
                state.rows.clear();
            }
            txn.header.id = create_txn_id(self.id_prefix);
        }
    }

    async fn add_requirement(
        &self,
        client: &Client,
        txn: &mut Txn,
        region: &KeyRange,
    ) -> Result<(), Error> {
        let known_row = self.state.lock().find_row(region);
        match (known_row, &self.target) {
            (Some(condition), _) => txn.conditions.push(condition),
            (None, Target::Cluster) => {
                txn.conditions.push(read_marker_condition(client, self.id_prefix).await?);
            }
            (None, Target::Prefix(range)) => match self.read_earlier_row(client, range).await? {
                Some(condition) => txn.conditions.push(condition),
                None => txn.read_set.spans = vec![range.clone()],
            },
        }
        Ok(())
    }

    /// Returns `None` if `range` is empty, and nobody has emptied it.
    async fn read_earlier_row(
        &self,
        client: &Client,
        range: &KeyRange,
    ) -> Result<Option<Condition>, Error> {
        let FenceState { owned_ts, has_permanent_row, .. } = *self.state.lock();
        // Bulk deletions and queues reach the last key last.
        let options = ScanOptions { is_reverse: true, ..ScanOptions::default() };
        let (mut pages, mut later_key) = (pin!(client.scan_pages(range.clone(), options)), None);
        while let Some(page) = pages.try_next().await? {
            for row in page.rows.into_iter().map(|it| it.row) {
                if row.commit_ts <= owned_ts {
                    return Ok(Some(build_condition(&row.key, row.commit_ts)));
                }
                later_key = Some(row.key);
            }
        }
        if has_permanent_row {
            let message = "every restored row has been deleted or replaced, which ends the restore";
            return Err(Error::InvalidArgument(message.into()));
        }
        later_key.map_or(Ok(None), |key| Err(create_occupied_error(&key)))
    }
}

impl FenceState {
    fn record_row(&mut self, put: &Mutation, commit_ts: Timestamp, region: &KeyRange) {
        self.owned_ts = self.owned_ts.max(commit_ts);
        self.has_permanent_row |= put.get_expiry().is_none();
        if self.find_region_row(region).is_none() {
            self.rows.insert(Key::copy_from_slice(put.key()), commit_ts);
        }
    }

    /// Prefers a row of `region`, and then a near one, which spreads the locks.
    fn find_row(&self, region: &KeyRange) -> Option<Condition> {
        let (key, commit_ts) = (self.find_region_row(region))
            .or_else(|| self.rows.range::<Key, _>(..&region.start).next_back())
            .or_else(|| self.rows.first_key_value())?;
        Some(build_condition(key, *commit_ts))
    }

    fn find_region_row(&self, region: &KeyRange) -> Option<(&Key, &Timestamp)> {
        self.rows.range::<Key, _>(&region.start..).next().filter(|(key, _)| region.contains(key))
    }
}

fn build_condition(key: &Key, commit_ts: Timestamp) -> Condition {
    Condition { key: key.clone(), expected: Expected::CommitTs(commit_ts) }
}
