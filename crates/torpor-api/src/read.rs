//! Conversions of read requests and their results.

use std::time::Duration;

use prost::bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_feed::Checkpoint;
use torpor_proto::limits::{MAX_READ_KEYS, check_limit};
use torpor_proto::read::Row;
use torpor_proto::{Error, Key, KeyRange, NodeId, Timestamp, codec};
use torpor_routing::{Freshness, GetResult, ReadOptions, Scan, ScanPage};

use crate::error::invalid_argument;
use crate::v1;
use crate::v1::read_options::Consistency;

const DEFAULT_PAGE_ROW_COUNT: u32 = 1000;
/// Above a token with the longest bounds.
const MAX_PAGE_TOKEN_BYTES: usize = 16 << 10;

impl From<v1::KeyRange> for KeyRange {
    fn from(range: v1::KeyRange) -> Self {
        Self { start: range.start, end: range.end }
    }
}

impl From<KeyRange> for v1::KeyRange {
    fn from(range: KeyRange) -> Self {
        Self { start: range.start, end: range.end }
    }
}

impl From<v1::ReadOptions> for ReadOptions {
    fn from(options: v1::ReadOptions) -> Self {
        let freshness = match options.consistency {
            None => Freshness::Fresh,
            Some(Consistency::AtTs(ts)) => Freshness::At(Timestamp(ts)),
            Some(Consistency::MaxStalenessMs(staleness_ms)) => {
                Freshness::MaxStaleness(Duration::from_millis(staleness_ms))
            }
        };
        Self { freshness, store: (options.store_id != 0).then_some(NodeId(options.store_id)) }
    }
}

impl v1::Row {
    pub fn from_result(key: Key, result: GetResult) -> Self {
        match result.row {
            Some(row) => Self::from_row(row, result.store),
            None => Self { key, store_id: result.store.0, ..Self::default() },
        }
    }

    pub fn from_row(row: Row, store: NodeId) -> Self {
        Self {
            key: row.key,
            value: Some(row.value),
            commit_ts: row.commit_ts.0,
            store_id: store.0,
            expires_at_ms: row.expires_at_ms,
        }
    }
}

/// Returns the keys in `[start, end)` that begin with `prefix`.
pub fn build_scan_range(prefix: &[u8], start: Key, end: Key) -> Result<KeyRange, Error> {
    if !end.is_empty() && start > end {
        return Err(invalid_argument(
            "start is above end; a range is [start, end) in a reverse scan too",
        ));
    }
    let intersection = KeyRange::from_prefix(prefix).intersect(&KeyRange::new(start, end));
    Ok(intersection.unwrap_or_else(|| KeyRange::new(&b"\0"[..], &b"\0"[..])))
}

/// The contents of `next_page_token`. The variant is the format version.
#[derive(Serialize, Deserialize)]
enum PageToken {
    V1 {
        remaining: KeyRange,
        is_reverse: bool,
        read_ts: Timestamp,
    },
    /// For a scan with checkpoints.
    V2 {
        remaining: KeyRange,
        is_reverse: bool,
        checkpoint: String,
    },
}

/// Also returns the checkpoint of the previous page.
pub fn parse_scan_request(
    request: v1::ScanRequest,
) -> Result<(Scan, ReadOptions, Option<Checkpoint>), Error> {
    check_limit("limit of the page", request.limit as usize, MAX_READ_KEYS)?;
    let row_limit = if request.limit == 0 { DEFAULT_PAGE_ROW_COUNT } else { request.limit };
    let options = ReadOptions::from(request.options.unwrap_or_default());
    if request.page_token.is_empty() {
        let range = build_scan_range(&request.prefix, request.start, request.end)?;
        return Ok((Scan { range, is_reverse: request.reverse, row_limit }, options, None));
    }
    let token = Some(&request.page_token)
        .filter(|token| token.len() <= MAX_PAGE_TOKEN_BYTES)
        .and_then(|token| codec::decode(token).ok())
        .ok_or_else(|| {
            invalid_argument("page_token is malformed; pass next_page_token unchanged")
        })?;
    let (range, is_reverse, read_ts, previous) = match token {
        PageToken::V1 { .. } if request.needs_checkpoint => {
            return Err(invalid_argument("needs_checkpoint must be set from the first page on"));
        }
        PageToken::V1 { remaining, is_reverse, read_ts } => (remaining, is_reverse, read_ts, None),
        PageToken::V2 { remaining, is_reverse, checkpoint } => {
            let checkpoint: Checkpoint = checkpoint.parse()?;
            (remaining, is_reverse, checkpoint.timestamp, Some(checkpoint))
        }
    };
    let options = ReadOptions { freshness: Freshness::At(read_ts), ..options };
    Ok((Scan { range, is_reverse, row_limit }, options, previous))
}

pub fn build_scan_response(
    page: ScanPage,
    is_reverse: bool,
    checkpoint: Option<Checkpoint>,
) -> v1::ScanResponse {
    let read_ts = page.read_ts;
    let next_page_token = page.remaining.map_or_else(Bytes::new, |remaining| {
        let token = match &checkpoint {
            Some(checkpoint) => {
                let position = checkpoint.get_history_position();
                let checkpoint =
                    Checkpoint::from_position(checkpoint.cluster, position).to_string();
                PageToken::V2 { remaining, is_reverse, checkpoint }
            }
            None => PageToken::V1 { remaining, is_reverse, read_ts },
        };
        codec::encode(&token).into()
    });
    let rows = page.rows.into_iter().map(|scanned| v1::Row::from_row(scanned.row, scanned.store));
    let checkpoint = checkpoint.map(|it| it.to_string()).unwrap_or_default();
    v1::ScanResponse { rows: rows.collect(), read_ts: read_ts.0, next_page_token, checkpoint }
}

#[test]
fn schema_is_frozen() {
    torpor_schema::Schema::default().add_type::<PageToken>("page token").assert_snapshot("scan");
}
