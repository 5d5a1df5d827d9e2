//! Keeps a delayed batch of a restore out of a cluster or a prefix that has been emptied for another one.
//!
//! No write to its own keys need conflict with such a batch. So each transaction also requires a row that
//! its run has written, which emptying deletes. That row is normally in the transaction's own region, which
//! then needs no lock. Until a run knows such a row, its [`Target`] supplies the requirement.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use torpor_client::{
    Client, Condition, Error, Expected, FeedEvent, FeedOptions, FeedStart, Key, KeyRange, Mutation,
    Outcome, Timestamp,
};
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::keys::merge_ranges;
use torpor_proto::txn::Txn;

use super::read_feed_events;
use super::restore::read_marker_condition;
use super::run::{RESTORE_ORIGIN, commit_prepared_txn, create_txn_id, is_from_same_restore};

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
    /// Its users can update and delete every row. So a transaction requires nothing, and the history of the
    /// range is checked for another restore before and after it. The first one also reads the range in its region.
    Prefix(KeyRange),
}

#[derive(Default)]
struct FenceState {
    /// The commit timestamps of written rows, about one for each region.
    rows: BTreeMap<Key, Timestamp>,
    /// No other restore has written to the prefix up to this timestamp.
    owned_ts: Timestamp,
    /// Of the latest commit without a condition.
    unfenced_ts: Timestamp,
    /// No run of this restore has written to the prefix.
    is_empty: bool,
}

impl RunFence {
    pub fn for_cluster(id_prefix: TxnIdPrefix) -> Self {
        Self::new(id_prefix, Target::Cluster, FenceState::default())
    }

    /// The run reads `range` only after `start_ts`.
    pub fn for_prefix(
        id_prefix: TxnIdPrefix,
        range: KeyRange,
        start_ts: Timestamp,
        is_empty: bool,
    ) -> Self {
        let state = FenceState { owned_ts: start_ts, is_empty, ..FenceState::default() };
        Self::new(id_prefix, Target::Prefix(range), state)
    }

    fn new(id_prefix: TxnIdPrefix, target: Target, state: FenceState) -> Self {
        Self { id_prefix, target, state: state.into(), first_commit: Default::default() }
    }

    /// `txn` has no condition of its own. Fails if the cluster has been emptied, or another restore has
    /// written to the prefix.
    pub async fn commit_txn(&self, client: &Client, txn: &mut Txn) -> Result<Outcome, Error> {
        let router = client.get_router();
        let region = router.get_region_range(txn.mutations[0].key(), client.get_timeout()).await?;
        // Each later condition on the row reads its value.
        let puts = txn.mutations.iter().filter(|mutation| mutation.value().is_some());
        let row = puts.min_by_key(|put| (put.get_expiry().is_some(), put.count_bytes())).cloned();
        let is_first = || row.is_some() && self.state.lock().rows.is_empty();
        loop {
            let first_commit = match is_first() {
                true => Some(self.first_commit.lock().await).filter(|_| is_first()),
                false => None,
            };
            txn.conditions = Vec::from_iter(self.choose_condition(client, &region).await?);
            if let (Target::Prefix(range), true) = (&self.target, self.state.lock().is_empty) {
                // The whole prefix can exceed the region limit of a transaction.
                let spans = &mut txn.read_set.spans;
                *spans = merge_ranges(spans.drain(..).chain(range.intersect(&region)).collect());
            }
            let outcome = commit_prepared_txn(client, txn).await?;
            match (&outcome, txn.conditions.first()) {
                (Outcome::ConditionFailed { .. }, Some(condition)) => {
                    self.state.lock().record_failure(condition);
                    txn.header.id = create_txn_id(self.id_prefix);
                }
                (&Outcome::Committed(commit_ts), condition) => {
                    let is_fenced = condition.is_some();
                    self.state.lock().record_commit(row.as_ref(), commit_ts, &region, is_fenced);
                    drop(first_commit);
                    if let (Target::Prefix(range), false) = (&self.target, is_fenced) {
                        self.check_prefix_history(client, range, commit_ts).await?;
                    }
                    return Ok(outcome);
                }
                _ => return Ok(outcome),
            }
        }
    }

    async fn choose_condition(
        &self,
        client: &Client,
        region: &KeyRange,
    ) -> Result<Option<Condition>, Error> {
        let known_row = self.state.lock().find_row(region);
        match (known_row, &self.target) {
            (Some(condition), _) => Ok(Some(condition)),
            (None, Target::Cluster) => {
                read_marker_condition(client, self.id_prefix).await.map(Some)
            }
            (None, Target::Prefix(range)) => {
                let now_ts = client.get_timestamp().await?;
                self.check_prefix_history(client, range, now_ts).await.map(|()| None)
            }
        }
    }

    /// Fails if another restore has written to `range` by `to_ts`.
    async fn check_prefix_history(
        &self,
        client: &Client,
        range: &KeyRange,
        to_ts: Timestamp,
    ) -> Result<(), Error> {
        let options = FeedOptions {
            ranges: vec![range.clone()],
            start: FeedStart::After(self.state.lock().owned_ts),
            skipped_id_prefix: Some(self.id_prefix),
            uses_reserved_capacity: true,
            ..FeedOptions::default()
        };
        let mut feed = client.subscribe(options).await?;
        while self.state.lock().owned_ts < to_ts {
            for event in read_feed_events(client, &mut feed).await? {
                match event {
                    FeedEvent::Txn(txn)
                        if txn.header.origin == RESTORE_ORIGIN
                            && !is_from_same_restore(self.id_prefix, &txn.header) =>
                    {
                        return Err(Error::InvalidArgument(format!(
                            "another restore has written the key \"{}\", which ends this one",
                            txn.mutations[0].key().escape_ascii()
                        )));
                    }
                    FeedEvent::Resolved(resolved_ts) => {
                        let mut state = self.state.lock();
                        state.owned_ts = state.owned_ts.max(resolved_ts);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

impl FenceState {
    fn record_commit(
        &mut self,
        put: Option<&Mutation>,
        commit_ts: Timestamp,
        region: &KeyRange,
        is_fenced: bool,
    ) {
        self.is_empty = false;
        if !is_fenced {
            self.unfenced_ts = self.unfenced_ts.max(commit_ts);
        } else if self.unfenced_ts <= self.owned_ts {
            self.owned_ts = self.owned_ts.max(commit_ts);
        }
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
