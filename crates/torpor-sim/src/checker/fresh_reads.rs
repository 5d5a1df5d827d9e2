//! P2: a read at any replica reflects every write acknowledged before the read began.

use std::collections::BTreeMap;

use torpor_proto::{Key, KeyRange, Timestamp};

use super::model::Model;
use super::{CheckResult, Property};
use crate::history::{History, ReadExpectation, ReadRecord};

pub(super) fn check_fresh_reads(history: &History, model: &Model) -> CheckResult {
    let acknowledged =
        history.txns.iter().filter_map(|txn| Some((txn.get_acknowledgement()?, txn)));
    let mut acknowledged: Vec<_> = acknowledged.collect();
    acknowledged.sort_by_key(|(acknowledgement, _)| *acknowledgement);
    let mut acknowledged = acknowledged.into_iter().peekable();

    let is_fresh = |read: &&ReadRecord| read.expectation == ReadExpectation::Fresh;
    let mut reads: Vec<_> = history.reads.iter().filter(is_fresh).collect();
    reads.sort_by_key(|read| read.invoked);

    let mut newest_acknowledged = BTreeMap::<&Key, Timestamp>::new();
    for read in reads {
        while let Some(((_, commit_ts), txn)) =
            acknowledged.next_if(|((moment, _), _)| *moment < read.invoked)
        {
            for mutation in &txn.mutations {
                let newest_ts = newest_acknowledged.entry(mutation.key()).or_default();
                *newest_ts = commit_ts.max(*newest_ts);
            }
        }
        for span in &read.spans {
            let from_start = newest_acknowledged.range::<&Key, _>(&span.start..);
            for (key, commit_ts) in from_start.take_while(|(key, _)| span.ends_after(key)) {
                check_key(history, model, read, key, *commit_ts)?;
            }
        }
    }
    Ok(())
}

fn check_key(
    history: &History,
    model: &Model,
    read: &ReadRecord,
    key: &Key,
    acknowledged_ts: Timestamp,
) -> CheckResult {
    let row = read.rows.iter().find(|row| row.key == *key).cloned();
    if model.find_snapshot(&[KeyRange::from_key(key)], row.as_slice(), acknowledged_ts).is_some() {
        return Ok(());
    }
    let message = format!(
        "a read that began at {} returned {row:?} for {key:?}, after a write to it with \
         commit_ts {acknowledged_ts:?} was acknowledged",
        read.invoked.time
    );
    Err(Property::FreshReads.report(read.completed.time, history.find_region(key), message))
}
