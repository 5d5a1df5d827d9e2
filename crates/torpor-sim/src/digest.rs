//! A hash of everything that a run does. Equal digests prove that a change to the code changed no
//! behavior in that run.

use std::fmt::{self, Write};

use torpor_proto::{NodeId, codec};
use xxhash_rust::xxh64::Xxh64;

use crate::coverage::Coverage;
use crate::history::History;
use crate::network::{Packet, Payload};
use crate::time::VirtualTime;

#[derive(Default)]
pub(crate) struct Digest(Xxh64);

impl Digest {
    pub fn add_event(&mut self, time: VirtualTime, node: NodeId) {
        self.0.update(&time.0.to_le_bytes());
        self.0.update(&node.0.to_le_bytes());
    }

    pub fn add_packet(&mut self, Packet { from, to, payload, .. }: &Packet) {
        self.0.update(&match payload {
            Payload::Message { stamp, message, cluster_ms, .. } => {
                codec::encode(&(from, to, stamp, message, cluster_ms))
            }
            Payload::Refused { call_id } => codec::encode(&(from, to, call_id)),
            Payload::Reset => codec::encode(&(from, to)),
        });
    }

    pub fn add_log_record(&mut self, record: &[u8]) {
        self.0.update(&(record.len() as u64).to_le_bytes());
        self.0.update(record);
    }

    /// Adds what the clients sent and received, and every counter.
    pub fn finish(mut self, history: &History, coverage: &Coverage) -> u64 {
        let History { txns, reads, subscriptions, overloads, .. } = history;
        write!(self, "{txns:?}{reads:?}{subscriptions:?}{overloads:?}{coverage:?}")
            .expect("hashing cannot fail");
        self.0.digest()
    }
}

impl Write for Digest {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.update(text.as_bytes());
        Ok(())
    }
}
