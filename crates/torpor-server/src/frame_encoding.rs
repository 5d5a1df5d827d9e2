//! Encodes a feed's frame as segments, so that all consumers share one encoding of each large write.
//!
//! The concatenated segments equal the ordinary encoding of the reply.

use std::sync::{Arc, LazyLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use torpor_flow::{MemoryAccount, MemoryCharge, WriteInterner, is_large_write};
use torpor_proto::codec;
use torpor_proto::feed::{FeedBatch, FeedFrame};
use torpor_proto::request::{Reply, Response};
use torpor_proto::txn::CommittedWrite;

use crate::grpc::attach_charge;
use crate::outbox::MAX_REPLY_BYTES;

static ENCODED_WRITES: LazyLock<WriteInterner<EncodedWrite>> = LazyLock::new(Default::default);

pub struct EncodedWrite {
    bytes: Bytes,
    /// Counts `bytes` once in the clients' budget, as long as any client's reply holds them.
    budget_charge: Mutex<Weak<MemoryCharge>>,
}

/// A non-empty part of a reply.
pub enum Segment {
    Owned(Bytes),
    Shared(Arc<EncodedWrite>),
}

impl AsRef<[u8]> for Segment {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Owned(bytes) => bytes,
            Self::Shared(write) => &write.bytes,
        }
    }
}

impl Segment {
    /// Returns the bytes, which `account` holds until they are dropped.
    pub fn charge_bytes(self, account: &Arc<MemoryAccount>) -> Bytes {
        let byte_count = self.as_ref().len();
        match self {
            Self::Owned(bytes) => attach_charge(bytes, account.create_charge(byte_count)),
            Self::Shared(write) => {
                let charge =
                    account.create_shared_charge(byte_count, &mut write.budget_charge.lock());
                attach_charge(write.bytes.clone(), (charge, write))
            }
        }
    }
}

fn intern_encoding(write: &CommittedWrite) -> Arc<EncodedWrite> {
    let encode_write = || {
        let bytes = codec::encode(write).into();
        Arc::new(EncodedWrite { bytes, budget_charge: Mutex::default() })
    };
    ENCODED_WRITES.intern_write(write, |it| codec::matches_encoding(write, &it.bytes), encode_write)
}

/// Returns `None` unless `reply` is a frame with a large write, and within `MAX_REPLY_BYTES`.
/// `encode_message` encodes a message whose last field is the given reply.
pub fn encode_large_frame(
    reply: &Reply,
    encode_message: impl FnOnce(Reply) -> Vec<u8>,
) -> Option<Vec<Segment>> {
    let (frame, generation) = match reply {
        Ok(Response::Feed(frame)) => (frame, None),
        Ok(Response::FeedAfterRecovery { generation, frame }) => (frame, Some(*generation)),
        _ => return None,
    };
    frame.batches.iter().flat_map(|batch| &batch.writes).find(|write| is_large_write(write))?;
    let mut header = encode_message(Ok(match generation {
        None => Response::Feed(Box::default()),
        Some(generation) => Response::FeedAfterRecovery { generation, frame: Box::default() },
    }));
    header.truncate(header.len() - codec::count_encoded_bytes(&FeedFrame::default()));
    Some(encode_segments(header, frame)).filter(|it| count_segment_bytes(it) <= MAX_REPLY_BYTES)
}

pub fn count_segment_bytes(segments: &[impl AsRef<[u8]>]) -> usize {
    segments.iter().map(|segment| segment.as_ref().len()).sum()
}

/// `buffer` holds the bytes that precede `frame`. A list is encoded as its length and its elements.
fn encode_segments(mut buffer: Vec<u8>, frame: &FeedFrame) -> Vec<Segment> {
    let FeedFrame {
        dropped,
        batches,
        joined,
        groups,
        has_more,
        newest_ts,
        incomplete_commits,
        is_isolated,
    } = frame;
    let take_segment = |buffer: &mut Vec<u8>| {
        let bytes = std::mem::take(buffer).into_boxed_slice();
        (!bytes.is_empty()).then(|| Segment::Owned(bytes.into()))
    };
    let mut segments = Vec::new();
    codec::encode_into(&(dropped, batches.len()), &mut buffer);
    for FeedBatch { region, from, to, writes } in batches {
        codec::encode_into(&(region, from, to, writes.len()), &mut buffer);
        for write in writes {
            if is_large_write(write) {
                segments.extend(take_segment(&mut buffer));
                segments.push(Segment::Shared(intern_encoding(write)));
            } else {
                codec::encode_into(write, &mut buffer);
            }
        }
    }
    let last_fields = (joined, groups, has_more, newest_ts, incomplete_commits, is_isolated);
    codec::encode_into(&last_fields, &mut buffer);
    segments.extend(take_segment(&mut buffer));
    segments
}

#[cfg(test)]
mod tests {
    use torpor_flow::MemoryBudget;
    use torpor_proto::feed::GroupId;
    use torpor_proto::message::NodeMessage;
    use torpor_proto::txn::Mutation;
    use torpor_proto::{Error, RegionId, Timestamp};

    use super::*;

    const LARGE_BYTES: usize = 1 << 20;

    /// Each write has the given timestamp, value length and value byte.
    fn build_frame(writes: &[(u64, usize, u8)]) -> Box<FeedFrame> {
        let build_write = |&(commit_ts, length, byte)| {
            let put = Mutation::Put { key: "k".into(), value: vec![byte; length].into() };
            Arc::new(CommittedWrite::new(Timestamp(commit_ts), Default::default(), vec![put]))
        };
        let build_batch = |writes| FeedBatch {
            region: RegionId(300),
            from: Timestamp(1),
            to: Timestamp(900),
            writes,
        };
        Box::new(FeedFrame {
            dropped: vec![(RegionId(2), Error::StaleRoute(RegionId(2)))],
            batches: vec![
                build_batch(writes.iter().map(build_write).collect()),
                build_batch(Vec::new()),
            ],
            joined: vec![(GroupId(3), vec![RegionId(4)])],
            groups: vec![(GroupId(3), Timestamp(5))],
            has_more: true,
            newest_ts: Timestamp(1000),
            incomplete_commits: vec![Timestamp(6)],
            is_isolated: false,
        })
    }

    fn encode_for_client(reply: &Reply) -> Option<Vec<Segment>> {
        encode_large_frame(reply, |reply| codec::encode(&(7_u64, reply)))
    }

    #[test]
    fn segments_equal_the_ordinary_encoding() {
        let encode_for_client = |reply| codec::encode(&(700_u64, reply));
        let encode_for_peer =
            |reply| codec::encode(&NodeMessage::Reply { id: 700, reply: Box::new(reply) });
        // The first two writes have the same hash in the interner.
        let mut writes = vec![(10, LARGE_BYTES, 1), (10, LARGE_BYTES, 2), (11, LARGE_BYTES, 3)];
        writes.splice(2..2, [(12, 5, 4); 200]);
        let frame = build_frame(&writes);
        let responses =
            [Response::Feed(frame.clone()), Response::FeedAfterRecovery { generation: 300, frame }];
        for reply in responses.map(Ok) {
            for encode_message in [encode_for_client, encode_for_peer] {
                let segments = encode_large_frame(&reply, encode_message).unwrap();
                let slices = Vec::from_iter(segments.iter().map(Segment::as_ref));
                assert!(slices.iter().all(|slice| !slice.is_empty()));
                assert!(slices.concat() == encode_message(reply.clone()));
            }
        }
    }

    #[test]
    fn small_writes_and_oversized_frames_take_the_ordinary_path() {
        for length in [5, MAX_REPLY_BYTES] {
            let reply = Ok(Response::Feed(build_frame(&[(20, length, 0)])));
            assert!(encode_for_client(&reply).is_none(), "length {length}");
        }
    }

    #[test]
    fn clients_share_one_encoding_and_one_charge() {
        let budget = MemoryBudget::new(4 * LARGE_BYTES);
        let accounts = [(); 10].map(|()| budget.open_account());
        let [first_reply, other_replies @ ..] = accounts.each_ref().map(|account| {
            let reply = Ok(Response::Feed(build_frame(&[(30, LARGE_BYTES, 0)])));
            let segments = encode_for_client(&reply).unwrap().into_iter();
            Vec::from_iter(segments.map(|segment| segment.charge_bytes(account)))
        });
        assert!(other_replies.iter().all(|it| it[1].as_ptr() == first_reply[1].as_ptr()));
        drop(first_reply);
        assert!(!accounts[0].exceeds_guarantee() && accounts[1].exceeds_guarantee());
        assert_eq!(accounts[0].count_free_bytes() / LARGE_BYTES, 2);
        drop(other_replies);
        assert_eq!(accounts[0].count_free_bytes(), 4 * LARGE_BYTES);
    }
}
