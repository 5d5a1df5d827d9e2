//! The decoders under test.

use bytes::{Bytes, BytesMut};
use serde::de::DeserializeOwned;
use torpor_api::read::parse_scan_request;
use torpor_api::{direct, v1};
use torpor_feed::Checkpoint;
use torpor_proto::batch::MessageBatch;
use torpor_proto::codec::{self, DecodeError, check_encoding};
use torpor_proto::message::SnapshotPull;
use torpor_proto::request::{Reply, Request};
use torpor_server::frame::{self, Frame, MAX_PAYLOAD_BYTES};

use crate::snapshot::{ChunkInput, export_chunk, import_chunk, offer_state};
use crate::{DecodeResult, Target};

pub fn list_targets() -> Vec<Target> {
    let mut targets = vec![
        Target::new("peer frame", decode_frame),
        Target::new("message batch", decode_message_batch),
        Target::new("Direct requests", decode_batch::<Request>),
        Target::new("Direct replies", decode_batch::<Reply>),
        Target {
            consume: offer_state,
            ..Target::new("snapshot offer", torpor_store::formats::REGION_STATE)
        },
        Target {
            consume: export_chunk,
            ..Target::new("snapshot pull", check_encoding::<SnapshotPull>)
        },
        Target {
            consume: import_chunk,
            ..Target::new("snapshot chunk", check_encoding::<ChunkInput>)
        },
        Target::new("witness record", |input| torpor_witness::Recovery::default().replay(input)),
        Target {
            sample: b"abc-0-123-s2-11-63-k002dff",
            ..Target::new("feed checkpoint", parse_checkpoint)
        },
        Target { sample: b"\x00\x01a\x01z\x00\x07", ..Target::new("scan token", parse_scan_token) },
    ];
    let formats = torpor_store::formats::RECORDS.iter().chain(&torpor_placement::formats::FORMATS);
    targets.extend(formats.map(|&(name, decode)| Target::new(name, decode)));
    targets
}

/// The checksum stops nearly every random frame, so `input` is also sent as a valid frame's payload.
fn decode_frame(input: &[u8]) -> Result<Frame, DecodeError> {
    let mut buffer = BytesMut::from(input);
    while let Ok(Some(_)) = frame::take_payload(&mut buffer, MAX_PAYLOAD_BYTES) {}
    let mut framed = Vec::new();
    frame::append_frame(&mut framed, &(), input);
    let payload = frame::take_payload(&mut framed[..].into(), MAX_PAYLOAD_BYTES);
    Frame::decode(&payload.expect("the frame is valid").expect("the frame is complete"))
}

fn decode_message_batch(input: &[u8]) -> Result<(), DecodeError> {
    let batch: MessageBatch = codec::decode(input)?;
    assert!(batch.interval.list_overlapping_workers(7).end <= 7, "{:?}", batch.interval);
    batch.decode_messages().try_for_each(|message| message.map(drop))
}

fn decode_batch<T: DeserializeOwned>(input: &[u8]) -> Result<(), DecodeError> {
    direct::decode_batch::<T>(input).try_for_each(|entry| entry.map(drop))
}

/// Parses `input` as a checkpoint, and as the fields of one whose checksum is right.
fn parse_checkpoint(input: &[u8]) -> DecodeResult {
    let fields = String::from_utf8_lossy(input);
    let text = format!("cp1-{fields}-{:08x}", crc32fast::hash(input));
    to_decode_result(fields.parse::<Checkpoint>().is_ok() || text.parse::<Checkpoint>().is_ok())
}

fn parse_scan_token(input: &[u8]) -> DecodeResult {
    let request =
        v1::ScanRequest { page_token: Bytes::copy_from_slice(input), ..Default::default() };
    to_decode_result(parse_scan_request(request).is_ok())
}

fn to_decode_result(is_accepted: bool) -> DecodeResult {
    if is_accepted { DecodeResult::Accepted } else { DecodeResult::Rejected }
}
