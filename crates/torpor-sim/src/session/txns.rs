//! Recorded transactions.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::txn::{Condition, Mutation, Outcome, ReadSet, Txn};
use torpor_proto::{Error, Key, KeyRange, Timestamp, Value};
use torpor_routing::{CommitRequest, Freshness, Network, Scan};

use super::Session;
use super::reads::cut_at_last_key;
use crate::history::{ObservedRow, TxnRecord, encode_origin};

/// The content of a transaction.
#[derive(Clone, Debug, Default)]
pub struct TxnDraft {
    /// Strictly ascending by key.
    pub mutations: Vec<Mutation>,
    pub conditions: Vec<Condition>,
    pub read_set: ReadSet,
}

impl<N: Network> Session<N> {
    pub async fn put(&self, key: Key, value: impl Into<Value>) -> Result<Outcome, Error> {
        let mutations = vec![Mutation::Put { key, value: value.into() }];
        self.commit(TxnDraft { mutations, ..TxnDraft::default() }).await
    }

    pub async fn commit(&self, draft: TxnDraft) -> Result<Outcome, Error> {
        self.commit_repeatedly(draft, &[Duration::ZERO]).await.remove(0)
    }

    /// Sends one transaction, with one ID, after each of `delays`. The tries may overlap.
    pub async fn commit_repeatedly(
        &self,
        draft: TxnDraft,
        delays: &[Duration],
    ) -> Vec<Result<Outcome, Error>> {
        let txn_index = self.record_txn(&draft, draft.read_set.spans.clone());
        let TxnDraft { mutations, conditions, read_set } = draft;
        let origin = encode_origin(txn_index);
        let request =
            CommitRequest { mutations, conditions, read_set, origin, ..Default::default() };
        let txn: Txn = self.router.prepare_txn(request).expect("the transaction is valid");
        let tries = delays.iter().map(async |delay| {
            if !delay.is_zero() {
                self.sleep(*delay).await;
            }
            self.record_try(txn_index, self.router.commit_txn(&txn, self.timeout)).await
        });
        join_all(tries).await
    }

    /// Runs an interactive transaction: gets `keys`, runs `scan`, waits, and writes `mutations`,
    /// which are strictly ascending and not empty.
    pub async fn run_interactive(
        &self,
        keys: &[Key],
        scan: Option<Scan>,
        think_duration: Duration,
        mutations: Vec<Mutation>,
    ) -> Result<Outcome, Error> {
        let mut txn = self.router.begin(self.timeout);
        let get_freshness =
            |read_ts: Option<Timestamp>| read_ts.map_or(Freshness::Fresh, Freshness::At);
        let observe_row = |(key, value)| ObservedRow { key, value, commit_ts: None };
        let mut spans = Vec::new();
        for key in keys {
            let invocation = self.invoke_read(get_freshness(txn.get_read_ts()));
            let row = txn.get(key.clone()).await?.map(|value| observe_row((key.clone(), value)));
            let span = KeyRange::from_key(key);
            self.complete_read(
                invocation,
                vec![span.clone()],
                false,
                Vec::from_iter(row),
                txn.get_read_ts(),
            );
            spans.push(span);
        }
        let mut requested_spans = spans.clone();
        if let Some(scan) = scan {
            let invocation = self.invoke_read(get_freshness(txn.get_read_ts()));
            let rows: Vec<_> = txn.scan(scan.clone()).await?.into_iter().map(observe_row).collect();
            let last_row = rows.last().filter(|_| rows.len() == scan.row_limit as usize);
            let span = last_row.map_or(scan.range.clone(), |row| cut_at_last_key(&scan, &row.key));
            self.complete_read(
                invocation,
                vec![span.clone()],
                scan.is_reverse,
                rows,
                txn.get_read_ts(),
            );
            spans.push(span);
            requested_spans.push(scan.range);
        }
        self.sleep(think_duration).await;
        for mutation in mutations.clone() {
            match mutation {
                Mutation::Put { key, value } => txn.put(key, value),
                Mutation::Delete { key } => txn.delete(key),
            }
        }
        let read_set = ReadSet { read_ts: txn.get_read_ts().unwrap_or_default(), spans };
        let draft = TxnDraft { mutations, conditions: Vec::new(), read_set };
        let txn_index = self.record_txn(&draft, requested_spans);
        txn.set_origin(encode_origin(txn_index));
        let commit = async {
            match txn.commit().await {
                Err(Error::Conflict) => Ok(Outcome::Conflict),
                result => result.map(Outcome::Committed),
            }
        };
        self.record_try(txn_index, commit).await
    }

    fn record_txn(&self, draft: &TxnDraft, requested_spans: Vec<KeyRange>) -> usize {
        let txns = &mut self.recorder.history.borrow_mut().txns;
        txns.push(TxnRecord {
            mutations: draft.mutations.clone(),
            conditions: draft.conditions.clone(),
            read_ts: draft.read_set.read_ts,
            read_spans: draft.read_set.spans.clone(),
            requested_spans,
            invoked: self.recorder.take_moment(),
            try_count: 0,
            results: Vec::new(),
        });
        txns.len() - 1
    }

    async fn record_try(
        &self,
        txn_index: usize,
        commit: impl Future<Output = Result<Outcome, Error>>,
    ) -> Result<Outcome, Error> {
        self.recorder.history.borrow_mut().txns[txn_index].try_count += 1;
        let result = commit.await;
        let moment = self.recorder.take_moment();
        self.recorder.history.borrow_mut().txns[txn_index].results.push((moment, result.clone()));
        result
    }
}
