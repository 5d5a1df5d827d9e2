//! The checksum of a replica's rows at a resolved timestamp. It sends no message and wakes nothing.

use std::hash::Hasher;

use torpor_proto::Error;
use torpor_proto::checksum::{Checksum, ChecksumRequest, MAX_CHECKSUM_BYTES, RowDigest};
use torpor_proto::keys::get_successor;
use torpor_proto::limits::{check_limit, check_range};
use torpor_proto::region::ReplicaStatus;
use twox_hash::XxHash64;

use super::lookup::check_history;
use crate::replica::Replica;
use torpor_engine::{Engine, Version};

/// The cost of visiting one key, in bytes. It also bounds the rows of one response.
const KEY_OVERHEAD_BYTES: usize = 32;

pub(crate) fn check_checksum_request(
    request: &ChecksumRequest,
    replica: &Replica,
    status: &ReplicaStatus,
) -> Result<(), Error> {
    check_range(&request.range)?;
    check_limit("byte_limit", request.byte_limit as usize, MAX_CHECKSUM_BYTES as usize)?;
    if request.range.is_empty() {
        return Err(Error::InvalidArgument(format!("range {:?} is empty", request.range)));
    }
    if !replica.is_serving() || !replica.state.descriptor.range.contains_range(&request.range) {
        return Err(Error::StaleRoute(replica.get_region_id()));
    }
    // At or below the resolved timestamp, every commit is in the engine and none is still a lock.
    if request.read_ts > status.resolved_ts {
        let cause = status.blocker.map(|blocker| format!(" ({blocker})")).unwrap_or_default();
        return Err(Error::Unavailable(format!(
            "the replica's resolved timestamp is below {}{cause}",
            request.read_ts
        )));
    }
    Ok(())
}

pub(crate) fn compute_checksum(
    engine: &dyn Engine,
    request: &ChecksumRequest,
) -> Result<Checksum, Error> {
    let mut checksum = Checksum { end: request.range.end.clone(), ..Checksum::default() };
    let mut hasher = XxHash64::default();
    engine.scan(
        &request.range,
        request.read_ts,
        false,
        &mut |key, Version { commit_ts, value, expiry }| {
            let row_bytes = key.len() + value.as_ref().map_or(0, |value| value.len());
            checksum.scanned_bytes += (row_bytes + KEY_OVERHEAD_BYTES) as u64;
            let is_last = checksum.scanned_bytes >= request.byte_limit;
            if is_last {
                checksum.end = get_successor(&key);
            }
            // Each engine collects deletions at its own time, so they are not part of the hash.
            if let Some(value) = value {
                let value_hash = XxHash64::oneshot(expiry.map_or(0, |it| it.deadline_ms), &value);
                hasher.write(
                    [key.len() as u64, commit_ts.0, value_hash]
                        .map(u64::to_le_bytes)
                        .as_flattened(),
                );
                hasher.write(&key);
                checksum.row_count += 1;
                checksum.row_bytes += row_bytes as u64;
                if request.lists_rows {
                    checksum.rows.push((key, RowDigest { commit_ts, value_hash }));
                }
            }
            !is_last
        },
    );
    check_history(engine, request.read_ts, [&request.range])?;
    Ok(Checksum { hash: hasher.finish(), ..checksum })
}
