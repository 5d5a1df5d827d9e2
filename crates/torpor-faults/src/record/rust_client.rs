//! Sends the requests of a history through the Rust client.

use std::time::Duration;

use torpor_client::{self as api, Client, Error, NodeId, Outcome, TxnId};

use super::keys::{KeySpace, decode_text, encode_span, encode_text};
use crate::history::{Commit, Expected, Freshness, Read, ReadResult, Reply, Row, Target};

pub async fn send_read(client: &Client, key_space: &KeySpace, read: &Read) -> Reply {
    read_rows(client, key_space, read).await.map_or_else(convert_error, Reply::Read)
}

async fn read_rows(
    client: &Client,
    key_space: &KeySpace,
    read: &Read,
) -> Result<ReadResult, Error> {
    let freshness = match read.freshness {
        Freshness::Fresh => api::Freshness::Fresh,
        Freshness::At(ts) => api::Freshness::At(ts),
        Freshness::MaxStalenessMs(ms) => api::Freshness::MaxStaleness(Duration::from_millis(ms)),
    };
    let options = api::ReadOptions { freshness, store: read.store.map(NodeId) };
    let mut result = ReadResult::default();
    let gets = match &read.target {
        Target::Get(key) => vec![client.get_with(encode_text(key), options).await?],
        Target::MultiGet(keys) => {
            let keys: Vec<_> = keys.iter().map(|key| encode_text(key)).collect();
            client.get_many(&keys, options).await?.results
        }
        Target::Scan { span, is_reverse, limit } => {
            // Rows of other recordings are skipped, so `limit` can take several pages.
            let (mut remaining, mut options) = (Some(encode_span(span)), options);
            while let Some(range) = remaining.filter(|_| result.rows.len() < *limit) {
                let page_options = api::ScanOptions {
                    is_reverse: *is_reverse,
                    limit: Some(*limit as u64),
                    read: options,
                };
                let mut pages = std::pin::pin!(client.scan_pages(range, page_options));
                let Some(page) = futures::TryStreamExt::try_next(&mut pages).await? else { break };
                result.stores.extend(page.rows.iter().map(|scanned| scanned.store.0));
                let rows = page.rows.iter().map(|scanned| convert_row(&scanned.row));
                result.rows.extend(rows.filter(|row| key_space.is_own_key(&row.key)));
                result.read_ts.get_or_insert(page.read_ts);
                options.freshness = api::Freshness::At(page.read_ts);
                remaining = page.remaining;
            }
            result.rows.truncate(*limit);
            Vec::new()
        }
    };
    for get in gets {
        result.rows.extend(get.row.as_ref().map(convert_row));
        result.stores.push(get.store.0);
        result.read_ts = get.read_ts;
    }
    Ok(result)
}

pub async fn send_commit(
    client: &Client,
    key_space: &KeySpace,
    commit: &Commit,
    attempt: u32,
) -> Reply {
    let expiry = commit.ttl_ms.map(Duration::from_millis).map(api::Expiry::from_ttl);
    let mutations = commit.writes.iter().map(|(key, value)| match value {
        Some(value) => api::Mutation::create_put(encode_text(key), encode_text(value), expiry),
        None => api::Mutation::Delete { key: encode_text(key) },
    });
    let adds = commit
        .adds
        .iter()
        .map(|(key, &increment)| api::Mutation::Add { key: encode_text(key), increment });
    let conditions = commit.conditions.iter().map(|(key, expected)| {
        let expected = match expected {
            Expected::Absent => api::Expected::Absent,
            Expected::Value(value) => api::Expected::Value(encode_text(value)),
            Expected::CommitTs(ts) => api::Expected::CommitTs(*ts),
        };
        api::Condition { key: encode_text(key), expected }
    });
    let read_set = commit.read_set.as_ref().map(|read_set| api::ReadSet {
        read_ts: read_set.read_ts,
        spans: read_set.spans.iter().map(encode_span).collect(),
    });
    let request = api::CommitRequest {
        mutations: mutations.chain(adds).collect(),
        conditions: conditions.collect(),
        read_set: read_set.unwrap_or_default(),
        id: commit.first_try_ms.map(|_| TxnId(key_space.encode_txn_id(commit.txn))),
        first_try_ms: commit.first_try_ms,
        attempt,
        record_key: commit.list_keys().min().map(|key| encode_text(key)),
        ..api::CommitRequest::default()
    };
    let outcome = async { client.commit_txn(&client.prepare_txn(request)?).await };
    match outcome.await {
        Ok(Outcome::Committed(commit_ts)) => Reply::Committed(commit_ts),
        Ok(Outcome::Conflict) => Reply::Conflict,
        Ok(Outcome::ConditionFailed { condition_index, actual }) => {
            let actual = actual.map(|(value, commit_ts)| (decode_text(&value), commit_ts));
            super::build_failed_condition(commit, condition_index, actual)
        }
        Ok(Outcome::AddFailed { key, failure: api::AddFailure::OutOfBounds { actual } }) => {
            Reply::OutOfBounds { key: decode_text(&key), actual }
        }
        Ok(Outcome::AddFailed { key, failure }) => convert_error(failure.to_error(&key)),
        Err(error) => convert_error(error),
    }
}

/// The Rust client promises that only `OutcomeUnknown` can have had an effect.
pub fn convert_error(error: Error) -> Reply {
    match error {
        Error::Conflict => Reply::Conflict,
        Error::OutcomeUnknown(message) => Reply::Unknown(message),
        Error::Expired(message) => Reply::Expired(message),
        error => Reply::Refused(format!("{}: {error}", error.get_code())),
    }
}

fn convert_row(row: &api::Row) -> Row {
    Row {
        key: decode_text(&row.key),
        value: decode_text(&row.value),
        commit_ts: Some(row.commit_ts),
    }
}
