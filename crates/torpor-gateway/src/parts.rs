//! Splits a transaction by region.

use std::collections::BTreeMap;

use torpor_proto::limits::{MAX_TXN_KEYS, check_limit};
use torpor_proto::route_page::{Position, Route};
use torpor_proto::txn::{Outcome, ReadSet, Txn, slice_mutations};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime};
use torpor_routing::ranges::{find_overlapping, merge_ranges};
use torpor_routing::{Network, Router, Routes};

/// Enough for any transaction without scans: each written or read key can have its own region.
const MAX_PART_COUNT: usize = 2 * MAX_TXN_KEYS;

/// What a transaction reads and writes in one region.
#[derive(Clone)]
pub(crate) struct Part {
    pub route: Route,
    pub range: KeyRange,
    pub txn: Txn,
    /// For each condition of the part, its index in the whole transaction.
    condition_indexes: Vec<u32>,
}

impl Part {
    /// Translates a refusal of this part into an outcome of the whole transaction.
    pub fn map_refusal(&self, mut outcome: Outcome) -> Outcome {
        if let Outcome::ConditionFailed { condition_index, .. } = &mut outcome {
            *condition_index = self.condition_indexes[*condition_index as usize];
        }
        outcome
    }
}

struct Splitter<'a, N> {
    router: &'a Router<N>,
    txn: &'a Txn,
    deadline: MonotonicTime,
    /// By the start of their ranges, which are disjoint.
    parts: BTreeMap<Key, Part>,
}

/// Returns the parts of `txn` in key order. `StaleRoute` means that the routes changed meanwhile.
pub(crate) async fn split_txn<N: Network>(
    router: &Router<N>,
    txn: &Txn,
    deadline: MonotonicTime,
) -> Result<Vec<Part>, Error> {
    let mut splitter = Splitter { router, txn, deadline, parts: BTreeMap::new() };
    let mut mutations = &txn.mutations[..];
    while let Some(first) = mutations.first() {
        let part = splitter.find_part(first.key()).await?;
        part.txn.mutations = slice_mutations(mutations, &part.range).to_vec();
        mutations = &mutations[part.txn.mutations.len()..];
    }
    for (index, condition) in (0..).zip(&txn.conditions) {
        let part = splitter.find_part(&condition.key).await?;
        part.txn.conditions.push(condition.clone());
        part.condition_indexes.push(index);
    }
    // Merged spans are disjoint, so clipping adds at most one span for each region.
    for mut span in merge_ranges(txn.read_set.spans.clone()) {
        loop {
            let part = splitter.find_part(&span.start).await?;
            part.txn.read_set.spans.extend(span.intersect(&part.range));
            if part.range.contains_range(&span) {
                break;
            }
            span.start = part.range.end.clone();
        }
    }
    Ok(splitter.parts.into_values().collect())
}

impl<N: Network> Splitter<'_, N> {
    /// Returns the part that holds `key`, and creates it if necessary.
    async fn find_part(&mut self, key: &Key) -> Result<&mut Part, Error> {
        let preceding = self.parts.range::<Key, _>(..=key).next_back();
        if !preceding.is_some_and(|(_, part)| part.range.contains(key)) {
            let (route, range) =
                Routes::new(self.router).locate_region(Position::At(key), self.deadline).await?;
            self.add_part(route, range)?;
        }
        let (_, part) = self.parts.range_mut::<Key, _>(..=key).next_back().expect("it was added");
        Ok(part)
    }

    fn add_part(&mut self, route: Route, range: KeyRange) -> Result<(), Error> {
        check_limit("region count of the transaction", self.parts.len() + 1, MAX_PART_COUNT)?;
        if let Some(other) = find_overlapping(&self.parts, &range, |part| &part.range).next() {
            return Err(Error::StaleRoute(other.route.region));
        }
        let txn = Txn {
            header: self.txn.header.clone(),
            first_try_ms: self.txn.first_try_ms,
            read_set: ReadSet { read_ts: self.txn.read_set.read_ts, spans: Vec::new() },
            ..Txn::default()
        };
        let part = Part { route, range, txn, condition_indexes: Vec::new() };
        self.parts.insert(part.range.start.clone(), part);
        Ok(())
    }
}
