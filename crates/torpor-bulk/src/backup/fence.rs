//! Keeps a delayed batch of a restore out of a cluster that has been emptied for another one.
//!
//! No write to its own keys need conflict with such a batch. So each transaction also requires a version
//! that emptying deletes: the first one its run's marker, and the others a row that the run has written.
//! That row is normally in the transaction's own region, which then needs no lock.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use torpor_client::{
    Client, Condition, Error, Expected, Key, KeyRange, Mutation, Outcome, Timestamp,
};
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::txn::Txn;

use super::restore::read_marker_condition;
use super::run::{commit_prepared_txn, create_txn_id};

pub(crate) struct RunFence {
    pub id_prefix: TxnIdPrefix,
    /// The commit timestamps of written rows, about one for each region.
    rows: Mutex<BTreeMap<Key, Timestamp>>,
    /// Held by a transaction that requires the marker, so that those which wait can require its row.
    first_commit: tokio::sync::Mutex<()>,
}

impl RunFence {
    pub fn new(id_prefix: TxnIdPrefix) -> Self {
        Self { id_prefix, rows: Mutex::default(), first_commit: Default::default() }
    }

    /// `txn` has no condition of its own. Fails if the cluster has been emptied.
    pub async fn commit_txn(&self, client: &Client, txn: &mut Txn) -> Result<Outcome, Error> {
        let router = client.get_router();
        let region = router.get_region_range(txn.mutations[0].key(), client.get_timeout()).await?;
        // Each later condition on the row reads its value.
        let puts = txn.mutations.iter().filter(|mutation| mutation.value().is_some());
        let row_key = puts.min_by_key(|put| put.count_bytes()).map(Mutation::key).cloned();
        loop {
            let _first_commit = match row_key.is_some() && self.rows.lock().is_empty() {
                true => {
                    Some(self.first_commit.lock().await).filter(|_| self.rows.lock().is_empty())
                }
                false => None,
            };
            let condition = match self.find_row_condition(&region) {
                Some(condition) => condition,
                None => read_marker_condition(client, self.id_prefix).await?,
            };
            txn.conditions = vec![condition];
            let outcome = commit_prepared_txn(client, txn).await?;
            let mut rows = self.rows.lock();
            if !matches!(outcome, Outcome::ConditionFailed { .. }) {
                if let (Outcome::Committed(commit_ts), Some(key)) = (&outcome, &row_key)
                    && find_region_row(&rows, &region).is_none()
                {
                    rows.insert(Key::copy_from_slice(key), *commit_ts);
                }
                return Ok(outcome);
            }
            // The run itself can have saved its marker or changed the row. The marker tells.
            let Condition { key, expected } = &txn.conditions[0];
            if rows.get(key).is_some_and(|commit_ts| *expected == Expected::CommitTs(*commit_ts)) {
                rows.clear();
            }
            txn.header.id = create_txn_id(self.id_prefix);
        }
    }

    /// Prefers a row of `region`, and then a near one, which spreads the locks.
    fn find_row_condition(&self, region: &KeyRange) -> Option<Condition> {
        let rows = self.rows.lock();
        let (key, commit_ts) = find_region_row(&rows, region)
            .or_else(|| rows.range::<Key, _>(..&region.start).next_back())
            .or_else(|| rows.first_key_value())?;
        Some(Condition { key: key.clone(), expected: Expected::CommitTs(*commit_ts) })
    }
}

fn find_region_row<'a>(
    rows: &'a BTreeMap<Key, Timestamp>,
    region: &KeyRange,
) -> Option<(&'a Key, &'a Timestamp)> {
    rows.range::<Key, _>(&region.start..).next().filter(|(key, _)| region.contains(key))
}
