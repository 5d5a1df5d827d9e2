//! The region messages that one worker sends to one store, in a single buffer.
//!
//! A batch equals its messages in order. Any of them may be lost, and no rule depends on where a batch ends.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::RegionId;
use crate::codec::{self, DecodeError};
use crate::message::RegionMessage;

/// Encodes as [`NodeMessage::Region`](crate::message::NodeMessage::Region) does.
#[derive(Serialize, Deserialize)]
enum Element<M> {
    Region(M),
}

/// The regions of worker `index` in a store with `count` workers: one of `count` equal intervals of a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerInterval {
    pub index: u16,
    pub count: u16,
}

impl WorkerInterval {
    /// Returns the index of the worker that owns `region`, among `worker_count`.
    #[inline]
    pub fn get_owner_index(region: RegionId, worker_count: usize) -> usize {
        // Placement assigns consecutive IDs in a cycle, so the remainder alone would be skewed.
        let hash = region.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((hash * worker_count as u64) >> 32) as usize
    }

    #[inline]
    pub fn contains(self, region: RegionId) -> bool {
        Self::get_owner_index(region, self.count.into()) == usize::from(self.index)
    }

    /// Returns the indexes of the workers, among `worker_count`, that can own a region of this interval.
    /// The range is empty if `index` is not below `count`.
    pub fn list_overlapping_workers(self, worker_count: usize) -> Range<usize> {
        let (index, count) = (usize::from(self.index), usize::from(self.count));
        if index >= count {
            return 0..0;
        }
        index * worker_count / count..((index + 1) * worker_count).div_ceil(count)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageBatch {
    /// Contains the region of every message.
    pub interval: WorkerInterval,
    /// For the receiver's queue limits.
    pub message_count: u16,
    /// A sequence of encoded `NodeMessage::Region`. Before version 7, a frame holds only this field.
    pub messages: Bytes,
}

impl MessageBatch {
    /// Appends `message` to what becomes [`Self::messages`].
    #[inline]
    pub fn encode_message(message: &RegionMessage, messages: &mut Vec<u8>) {
        codec::encode_into(&Element::Region(message), messages);
    }

    /// The iterator ends after the first error.
    pub fn decode_messages(&self) -> impl Iterator<Item = Result<RegionMessage, DecodeError>> {
        let mut bytes = &self.messages[..];
        std::iter::from_fn(move || {
            if bytes.is_empty() {
                return None;
            }
            let result = postcard::take_from_bytes(std::mem::take(&mut bytes));
            Some(result.map_err(DecodeError::from).map(|(Element::Region(message), remainder)| {
                bytes = remainder;
                message
            }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ReplicaId;
    use crate::message::{NodeMessage, RegionBody};

    #[test]
    fn content_is_a_sequence_of_version_6_messages() {
        let messages = [1, 70_000].map(|region| {
            let body = RegionBody::ReplicaMissing;
            RegionMessage::new(RegionId(region), ReplicaId(1), ReplicaId(2), body)
        });
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| MessageBatch::encode_message(message, &mut bytes));
        let expected = messages.clone().map(|it| codec::encode(&NodeMessage::Region(it))).concat();
        assert_eq!(bytes, expected);

        let interval = WorkerInterval { index: 0, count: 1 };
        let mut batch = MessageBatch { interval, message_count: 2, messages: bytes.into() };
        assert!(batch.decode_messages().map(Result::unwrap).eq(messages));
        batch.messages.truncate(batch.messages.len() - 1);
        assert!(matches!(Vec::from_iter(batch.decode_messages())[..], [Ok(_), Err(_)]));
    }

    #[test]
    fn overlapping_workers_are_exactly_the_owners_of_the_regions() {
        for (count, worker_count) in (1..9).flat_map(|left| (1..9).map(move |it| (left, it))) {
            for interval in (0..count).map(|index| WorkerInterval { index, count }) {
                let regions = (0..2000).map(RegionId).filter(|it| interval.contains(*it));
                let owners = regions.map(|it| WorkerInterval::get_owner_index(it, worker_count));
                let owners = std::collections::BTreeSet::from_iter(owners);
                assert!(interval.list_overlapping_workers(worker_count).eq(owners), "{interval:?}");
            }
        }
        assert!(WorkerInterval { index: 0, count: 0 }.list_overlapping_workers(4).is_empty());
    }
}
