//! Writes one chunk of a snapshot to the engine. It runs as a task, since a chunk holds thousands of
//! versions and a full write buffer blocks, and the worker's other regions must wait for neither.

use bytes::Bytes;
use torpor_proto::message::{DataChunk, QueryId};
use torpor_proto::placement::CollectionPoint;
use torpor_proto::span_points::SpanPoints;
use torpor_proto::{RegionId, codec};

use crate::engine::{Engine, WriteBatch};
use crate::region::LogItem;

pub(crate) struct Import {
    pub region: RegionId,
    pub id: QueryId,
    pub chunk: Box<DataChunk>,
    /// This engine's point when the chunk was requested.
    pub requested_point: CollectionPoint,
    /// The point by which the sender filtered the chunk.
    pub collection_point: CollectionPoint,
    /// The chunk can also lack the overwritten versions at or below these.
    pub span_points: Option<SpanPoints>,
}

#[derive(Debug)]
pub(crate) struct ImportResult {
    pub region: RegionId,
    pub id: QueryId,
    /// `None` if nothing was written, and the chunk must be requested again.
    pub imported: Option<ImportedChunk>,
}

#[derive(Debug)]
pub(crate) struct ImportedChunk {
    /// An encoded [`LogItem::Import`], after the encoded span points, if there are any.
    pub log_items: Vec<Vec<u8>>,
    pub next_cursor: Option<Bytes>,
}

impl Import {
    pub fn run(self, engine: &dyn Engine) -> ImportResult {
        let Self { region, id, mut chunk, requested_point, collection_point, span_points } = self;
        let next_cursor = chunk.next_cursor.take();
        let item = LogItem::Import { region, chunk, collection_point };
        let log_item = codec::encode(&item);
        let LogItem::Import { chunk, .. } = item else { unreachable!("the item was just built") };
        engine.wait_for_capacity();
        // This engine may have collected a deletion whose older version is in the chunk.
        if engine.get_collection_point().history_ts > requested_point.history_ts {
            return ImportResult { region, id, imported: None };
        }
        engine.raise_collection_point(collection_point);
        let mut log_items = Vec::new();
        if let Some(points) = span_points {
            engine.raise_span_points(&points);
            log_items.push(codec::encode(&LogItem::SpanPoints(points)));
        }
        log_items.push(log_item);
        engine.write(WriteBatch::from_chunk(*chunk));
        ImportResult { region, id, imported: Some(ImportedChunk { log_items, next_cursor }) }
    }
}
