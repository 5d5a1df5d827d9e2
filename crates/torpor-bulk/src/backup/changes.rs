//! Reads the changes of a backup in commit order, from its chunks and its logs.

use anyhow::Result;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use torpor_client::{CommittedWrite, Timestamp};

use super::RESTORE_MARKER_KEY;
use super::chunk::Chunk;
use super::manifest::Layer;
use super::records::{decode_rows, decode_txns};
use super::storage::Storage;
use crate::writer::RestoredRow;

const PARALLEL_CHUNKS: usize = 2;

pub(super) struct ChangeBatch {
    /// A chunk of format 1 gives one of any size, at the timestamp of its layer.
    pub txns: Vec<CommittedWrite>,
    /// This batch and the earlier ones hold every change up to this timestamp.
    pub covered_ts: Timestamp,
}

/// Returns the chunks of `layer` that have changes in `(from_ts, to_ts]`.
pub(super) fn select_chunks(layer: &Layer, from_ts: Timestamp, to_ts: Timestamp) -> &[Chunk] {
    let count_before =
        |min_ts| layer.chunks.iter().take_while(|it| it.end_ts < Some(min_ts)).count();
    match layer.has_txns() {
        true => {
            &layer.chunks[count_before(from_ts)..layer.chunks.len().min(count_before(to_ts) + 1)]
        }
        false => &layer.chunks,
    }
}

/// Yields the changes of `layer` in `(from_ts, to_ts]`. The layer covers that interval, and unless it has
/// its transactions, exactly that.
pub(super) async fn read_layer(
    storage: &Storage,
    layer: &Layer,
    from_ts: Timestamp,
    to_ts: Timestamp,
) -> Result<BoxStream<'static, Result<ChangeBatch>>> {
    let (storage, has_txns) = (storage.clone(), layer.has_txns());
    let batches = match layer.log {
        Some(log) => log.read_changes(storage, from_ts, to_ts).await?,
        None => stream::iter(select_chunks(layer, from_ts, to_ts).to_vec())
            .map(move |chunk| {
                let storage = storage.clone();
                async move {
                    let txns = match chunk.end_ts {
                        Some(_) => chunk.read(&storage, decode_txns).await?,
                        None => {
                            let rows = chunk.read(&storage, decode_rows).await?;
                            vec![CommittedWrite::new(to_ts, Default::default(), rows)]
                        }
                    };
                    Ok(ChangeBatch {
                        txns,
                        covered_ts: chunk.end_ts.filter(|_| has_txns).unwrap_or(from_ts),
                    })
                }
            })
            .buffered(PARALLEL_CHUNKS)
            .boxed(),
    };
    let batches = batches.map_ok(move |ChangeBatch { mut txns, covered_ts }| {
        txns.retain_mut(|txn| {
            txn.mutations.retain(|mutation| mutation.key() != RESTORE_MARKER_KEY);
            from_ts < txn.commit_ts && txn.commit_ts <= to_ts && !txn.mutations.is_empty()
        });
        ChangeBatch { txns, covered_ts: covered_ts.clamp(from_ts, to_ts) }
    });
    Ok(batches.boxed())
}

impl ChangeBatch {
    pub fn into_rows(self) -> impl Iterator<Item = RestoredRow> {
        self.txns.into_iter().flat_map(|txn| {
            // The changes of format 1 have no header.
            let partition_hash =
                (txn.header != Default::default()).then_some(txn.header.partition_hash);
            txn.mutations.into_iter().map(move |mutation| RestoredRow { mutation, partition_hash })
        })
    }

    pub fn count_rows_and_bytes(&self) -> (u64, u64) {
        let mutations = self.txns.iter().flat_map(|txn| &txn.mutations);
        mutations.fold((0, 0), |(rows, bytes), it| (rows + 1, bytes + it.count_bytes() as u64))
    }
}
