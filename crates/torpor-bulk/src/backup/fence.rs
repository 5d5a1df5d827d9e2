//! Keeps a delayed batch of a restore out of a cluster or a prefix that has been emptied for another one.
//!
//! No write to its own keys need conflict with such a batch. So each transaction also requires a row that
//! its run has written, which emptying deletes. That row is normally in the transaction's own region, which
//! then needs no lock. Until a run knows such a row, its [`Target`] supplies the requirement.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use torpor_client::{
    Client, Condition, Error, Expected, Key, KeyRange, Mutation, Outcome, Timestamp,
};
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::keys::subtract_ranges;
use torpor_proto::txn::{ReadSet, Txn, UNFENCED_ROW_WINDOW};

use super::prefix_history::{PrefixHistory, is_key_unchanged};
use super::restore::read_marker_condition;
use super::run::{commit_prepared_txn, create_txn_id};

/// After its timeout, a row fails the run once other writers have conflicted with this many reads of the prefix.
const MAX_PREFIX_CONFLICT_COUNT: u32 = 5;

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
    /// Its users can update and delete every row. So the first transaction reads the whole prefix, if that is
    /// in one region. Otherwise one row commits alone, with a deadline for which every restore waits at its end.
    Prefix(PrefixHistory),
}

#[derive(Default)]
struct FenceState {
    /// The commit timestamps of written rows, about one for each region.
    rows: BTreeMap<Key, Timestamp>,
    /// No run of this restore has written to the prefix.
    is_empty: bool,
}

impl RunFence {
    pub fn for_cluster(id_prefix: TxnIdPrefix) -> Self {
        Self::new(id_prefix, Target::Cluster, FenceState::default())
    }

    /// The run reads the prefix only after the start of `history`.
    pub(super) fn for_prefix(
        id_prefix: TxnIdPrefix,
        history: PrefixHistory,
        is_empty: bool,
    ) -> Self {
        let state = FenceState { is_empty, ..FenceState::default() };
        Self::new(id_prefix, Target::Prefix(history), state)
    }

    fn new(id_prefix: TxnIdPrefix, target: Target, state: FenceState) -> Self {
        Self { id_prefix, target, state: state.into(), first_commit: Default::default() }
    }

    /// `txn` has no condition of its own. Fails if the cluster has been emptied, or another restore has
    /// written to the prefix. In a prefix, some rows of `txn` can commit although the outcome is a conflict.
    pub async fn commit_txn(&self, client: &Client, txn: &mut Txn) -> Result<Outcome, Error> {
        let router = client.get_router();
        let region = router.get_region_range(txn.mutations[0].key(), client.get_timeout()).await?;
        loop {
            // Each later condition on the row reads its value.
            let puts = txn.mutations.iter().filter(|mutation| mutation.value().is_some());
            let row =
                puts.min_by_key(|put| (put.get_expiry().is_some(), put.count_bytes())).cloned();
            let is_first = || row.is_some() && self.state.lock().rows.is_empty();
            let _first_commit = match is_first() {
                true => Some(self.first_commit.lock().await).filter(|_| is_first()),
                false => None,
            };
            txn.conditions = Vec::from_iter(self.choose_condition(client, &region).await?);
            if let (Target::Prefix(history), true) = (&self.target, txn.conditions.is_empty()) {
                if self.state.lock().is_empty && region.contains_range(&history.range) {
                    history.wait_for_timestamp(txn.read_set.read_ts).await?;
                    txn.read_set.spans = vec![history.range.clone()];
                } else {
                    let row = row.expect("the restore of a prefix writes only puts");
                    let outcome = self.commit_unfenced_row(client, history, txn, &row).await?;
                    let Outcome::Committed(commit_ts) = outcome else { return Ok(outcome) };
                    self.state.lock().record_commit(Some(&row), commit_ts, &region);
                    txn.mutations.retain(|other| other.key() != row.key());
                    if txn.mutations.is_empty() {
                        return Ok(outcome);
                    }
                    txn.read_set.spans =
                        subtract_ranges(&txn.read_set.spans, &[KeyRange::from_key(row.key())]);
                    continue;
                }
            }
            let outcome = commit_prepared_txn(client, txn).await?;
            match (&outcome, txn.conditions.first()) {
                (Outcome::ConditionFailed { .. }, Some(condition)) => {
                    self.state.lock().record_failure(condition);
                    txn.header.id = create_txn_id(self.id_prefix);
                }
                (&Outcome::Committed(commit_ts), _) => {
                    self.state.lock().record_commit(row.as_ref(), commit_ts, &region);
                    return Ok(outcome);
                }
                _ => return Ok(outcome),
            }
        }
    }

    /// Commits `row`, which is one of those of `txn`, at most [`UNFENCED_ROW_WINDOW`] after a timestamp up to
    /// which no other restore has written to the prefix. If that takes too long, reads the whole prefix instead.
    async fn commit_unfenced_row(
        &self,
        client: &Client,
        history: &PrefixHistory,
        txn: &Txn,
        row: &Mutation,
    ) -> Result<Outcome, Error> {
        let (mut min_ts, timeout) = (txn.read_set.read_ts, client.get_timeout());
        let mut row_txn = Txn {
            header: txn.header.clone(),
            read_set: ReadSet { read_ts: min_ts, spans: vec![KeyRange::from_key(row.key())] },
            mutations: vec![row.clone()],
            ..Txn::default()
        };
        let (mut first_expiry_time, mut conflict_count) = (None, 0);
        loop {
            row_txn.header.id = create_txn_id(self.id_prefix);
            row_txn.first_try_ms = history.wait_for_timestamp(min_ts).await?.physical_ms();
            let start_time = Instant::now();
            match client.get_router().commit_txn(&row_txn, timeout).await {
                Err(Error::Expired(_)) => {}
                result => return result,
            }
            let is_timed_out =
                first_expiry_time.get_or_insert_with(Instant::now).elapsed() > timeout;
            if is_timed_out || start_time.elapsed() > UNFENCED_ROW_WINDOW {
                // This needs no deadline, but any write to the prefix conflicts with it.
                let mut prefix_txn = row_txn.clone();
                prefix_txn.header.id = create_txn_id(self.id_prefix);
                prefix_txn.read_set.spans = vec![history.range.clone()];
                // Up to `checked_ts`, only a write to the row's own key has to conflict.
                let checked_ts = history.wait_for_timestamp(min_ts).await?;
                let interval = (txn.read_set.read_ts, checked_ts);
                let is_unchanged =
                    matches!(is_key_unchanged(client, row.key(), interval).await, Ok(true));
                if is_unchanged {
                    prefix_txn.read_set.read_ts = checked_ts;
                }
                match commit_prepared_txn(client, &mut prefix_txn).await {
                    // The prefix has too many regions.
                    Err(Error::TooLarge(_)) => {}
                    Ok(outcome @ Outcome::Committed(_)) => return Ok(outcome),
                    // A repetition of the window would meet the same writers.
                    Ok(_) if is_unchanged => {
                        conflict_count += 1;
                        if is_timed_out && conflict_count >= MAX_PREFIX_CONFLICT_COUNT {
                            return Err(create_busy_prefix_error(conflict_count));
                        }
                        min_ts = client.get_timestamp().await?;
                        continue;
                    }
                    Ok(_) if !is_timed_out => {}
                    result => return result,
                }
            }
            min_ts = client.get_timestamp().await?;
            if is_timed_out {
                return Err(Error::Unavailable(format!(
                    "no row has committed within {UNFENCED_ROW_WINDOW:?} of the resolved timestamp \
                     of the prefix; check the resolved lag, and the bandwidth to the cluster"
                )));
            }
        }
    }

    /// Returns `None` for a prefix in which the run knows no row.
    async fn choose_condition(
        &self,
        client: &Client,
        region: &KeyRange,
    ) -> Result<Option<Condition>, Error> {
        if let Target::Prefix(history) = &self.target {
            history.wait_for_timestamp(Timestamp::ZERO).await?;
        }
        let known_row = self.state.lock().find_row(region);
        match (known_row, &self.target) {
            (None, Target::Cluster) => {
                read_marker_condition(client, self.id_prefix).await.map(Some)
            }
            (condition, _) => Ok(condition),
        }
    }
}

fn create_busy_prefix_error(conflict_count: u32) -> Error {
    Error::InvalidArgument(format!(
        "a row needs over {UNFENCED_ROW_WINDOW:?} to commit, so it requires a prefix without other \
         writes, but such writes have conflicted with {conflict_count} uploads; keep the restored rows, \
         and resume on a faster link or while the applications do not write to the prefix. Without \
         the admin role, give another prefix in --into-prefix"
    ))
}

impl FenceState {
    fn record_commit(&mut self, put: Option<&Mutation>, commit_ts: Timestamp, region: &KeyRange) {
        self.is_empty = false;
        if let Some(put) = put.filter(|_| self.find_region_row(region).is_none()) {
            self.rows.insert(Key::copy_from_slice(put.key()), commit_ts);
        }
    }

    /// The run itself can have saved its marker or changed the row, and so can the users of a prefix.
    fn record_failure(&mut self, Condition { key, expected }: &Condition) {
        if self.rows.get(key).is_some_and(|it| *expected == Expected::CommitTs(*it)) {
            self.rows.clear();
        }
    }

    /// Prefers a row of `region`, and then a near one, which spreads the locks.
    fn find_row(&self, region: &KeyRange) -> Option<Condition> {
        let (key, commit_ts) = (self.find_region_row(region))
            .or_else(|| self.rows.range::<Key, _>(..&region.start).next_back())
            .or_else(|| self.rows.first_key_value())?;
        Some(Condition { key: key.clone(), expected: Expected::CommitTs(*commit_ts) })
    }

    fn find_region_row(&self, region: &KeyRange) -> Option<(&Key, &Timestamp)> {
        self.rows.range::<Key, _>(&region.start..).next().filter(|(key, _)| region.contains(key))
    }
}
