//! The virtual CPU time of a thread's run. It follows what the run did, and not the product's estimate.

use std::time::Duration;

use torpor_proto::codec;
use torpor_store::{WorkerAction, WorkerInput};

const INPUT_NS: u64 = 1000;
const PACKET_NS: u64 = 4000;
const KEY_NS: u64 = 3000;
/// A leader is charged for each written byte five times: the log, the engine, two followers and a feed.
const BYTE_NS: u64 = 2;

/// Nanoseconds on a core without a slowdown.
#[derive(Clone, Copy, Default)]
pub(super) struct CpuTime(u64);

impl CpuTime {
    pub fn add_input(&mut self) {
        self.0 += INPUT_NS;
    }

    pub fn add_packet(&mut self, bytes: usize) {
        self.0 += PACKET_NS + BYTE_NS * bytes as u64;
    }

    pub fn add_keys(&mut self, key_count: usize, bytes: usize) {
        self.0 += KEY_NS * key_count as u64 + BYTE_NS * bytes as u64;
    }

    /// A request's bytes cost a worker nothing until it has admitted the request.
    pub fn add_worker_input(&mut self, input: &WorkerInput, bytes: usize) {
        self.add_input();
        match input {
            WorkerInput::Message { .. } => self.add_packet(bytes),
            WorkerInput::Batch { batch, .. } => {
                // A batch costs as much as its messages.
                self.0 += (INPUT_NS + PACKET_NS) * u64::from(batch.message_count - 1);
                self.add_packet(batch.messages.len())
            }
            WorkerInput::PollFeed { .. } | WorkerInput::Request { .. } => self.add_packet(0),
            _ => {}
        }
    }

    pub fn add_time(&mut self, other: Self) {
        self.0 += other.0;
    }

    pub fn add_worker_action(&mut self, action: &WorkerAction) {
        match action {
            WorkerAction::Send { message, .. } => self.add_packet(codec::encode(message).len()),
            WorkerAction::SendBatch { batch, .. } => {
                for message in batch.decode_messages().flatten() {
                    self.add_packet(codec::count_encoded_bytes(&message))
                }
            }
            WorkerAction::Reply { reply, .. } => self.add_packet(codec::encode(reply).len()),
            WorkerAction::ReplyToGets(replies) => {
                replies.iter().for_each(|(_, reply)| self.add_packet(reply.len()))
            }
            WorkerAction::AppendLog { record, .. } => self.add_packet(record.len()),
            _ => {}
        }
    }

    pub fn convert_to_duration(self, cpu_slowdown: u32) -> Duration {
        Duration::from_nanos(self.0) * cpu_slowdown
    }
}
