//! The receiving half of a peer connection.

use std::convert::Infallible;
use std::sync::Arc;

use tokio_util::sync::CancellationToken;

use super::frame::{self, Frame, FrameError, MAX_PAYLOAD_BYTES};
use super::link::{ConnectionRank, Link};
use super::stream::ReadHalf;
use crate::clock;
use crate::metrics::Metric;

/// Delivers frames until the connection ends or one is malformed, then closes the connection.
pub async fn read_connection(
    link: Arc<Link>,
    reader: ReadHalf,
    rank: ConnectionRank,
    closed: CancellationToken,
) {
    let peer = link.peer;
    match closed.run_until_cancelled(read_frames(&link, reader)).await {
        None => {}
        Some(Err(FrameError::Io(error))) => tracing::debug!(%peer, %error, "connection ended"),
        Some(Err(error)) => {
            link.transport.metrics.add(Metric::PeerMalformedFrames, 1);
            tracing::warn!(%peer, %error, "closing a connection that sent a malformed frame");
        }
    }
    closed.cancel();
    link.remove_connection(rank);
}

async fn read_frames(link: &Link, mut reader: ReadHalf) -> Result<Infallible, FrameError> {
    let transport = &link.transport;
    // Since this time, every read has ended within a frame.
    let mut transfer_start_time = None;
    loop {
        // All the frames of one read form one batch.
        let buffered_bytes = reader.buffer.len();
        let mut frames = Vec::new();
        while let Some(payload) = frame::take_payload(&mut reader.buffer, MAX_PAYLOAD_BYTES)? {
            frames.push(Frame::decode(&payload)?);
        }
        if buffered_bytes > 0 {
            // A part of a large frame is acknowledged too, or a slow link would count as silent.
            let has_messages = frames.iter().any(|frame| !frame.messages.is_empty());
            link.record_receipt(has_messages || !reader.buffer.is_empty(), reader.buffer.len());
        }
        if !frames.is_empty() {
            let consumed_bytes = buffered_bytes - reader.buffer.len();
            transport.metrics.add(Metric::PeerFramesReceived, frames.len() as u64);
            transport.metrics.add(Metric::PeerBytesReceived, consumed_bytes as u64);
            transport.get_handler().handle_frames(link.peer, link.lane, frames);
        }
        transfer_start_time = (!reader.buffer.is_empty())
            .then(|| transfer_start_time.unwrap_or_else(clock::get_time));
        reader.fill_buffer().await?;
        if let Some(start_time) = transfer_start_time {
            link.record_transfer(start_time);
        }
    }
}
