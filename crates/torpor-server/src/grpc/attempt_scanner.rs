//! Finds `identity.attempt` in a write that is refused before it is decoded, in constant memory.

use torpor_proto::txn::TryKind;

use super::bodies::PREFIX_BYTES;

const ATTEMPT_TAG: u64 = 4;
const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const LENGTH_DELIMITED: u64 = 2;
const FIXED_32: u64 = 5;

/// Returns the field number of `identity` if `path` is that of a unary write.
pub fn find_identity_tag(path: &str) -> Option<u64> {
    match path.strip_prefix("/torpor.v1.Torpor/")? {
        "Put" | "Add" => Some(3),
        "Delete" => Some(2),
        "Commit" => Some(4),
        _ => None,
    }
}

#[derive(Default)]
pub struct AttemptScanner {
    /// `None` if there is nothing more to find.
    identity_tag: Option<u64>,
    /// These are offsets in the body. The bytes before `next_offset` have been read or are skipped.
    chunk_offset: u64,
    next_offset: u64,
    identity_end_offset: u64,
    /// The bits of an incomplete varint, and their count.
    varint: (u64, u32),
    /// The key whose value or length is the next varint.
    field_key: Option<u64>,
    attempt: Option<u32>,
}

impl AttemptScanner {
    pub fn new(path: &str) -> Self {
        let identity_tag = find_identity_tag(path);
        Self { identity_tag, next_offset: PREFIX_BYTES as u64, ..Self::default() }
    }

    pub fn scan_chunk(&mut self, chunk: &[u8]) {
        while self.identity_tag.is_some()
            && let Some(&byte) = chunk.get((self.next_offset - self.chunk_offset) as usize)
        {
            self.next_offset += 1;
            let (bits, bit_count) = std::mem::take(&mut self.varint);
            let bits = bits | u64::from(byte & 0x7f).unbounded_shl(bit_count);
            match byte {
                0x80.. => self.varint = (bits, bit_count.saturating_add(7)),
                _ => self.handle_varint(bits),
            }
        }
        self.chunk_offset += chunk.len() as u64;
    }

    /// The whole body must have been scanned.
    pub fn get_try_kind(&self) -> TryKind {
        TryKind::from_attempt(self.attempt)
    }

    fn handle_varint(&mut self, value: u64) {
        let is_in_identity = self.next_offset <= self.identity_end_offset;
        let end_offset = self.next_offset.saturating_add(value);
        match self.field_key.take().map(|key| (key >> 3, key & 7)) {
            None => match value & 7 {
                VARINT | LENGTH_DELIMITED => self.field_key = Some(value),
                FIXED_64 => self.next_offset += 8,
                FIXED_32 => self.next_offset += 4,
                // The rest of the message can hold any identity.
                _ => (self.identity_tag, self.attempt) = (None, Some(0)),
            },
            Some((ATTEMPT_TAG, VARINT)) if is_in_identity => self.attempt = Some(value as u32),
            Some((_, VARINT)) => {}
            Some((tag, _)) if !is_in_identity && Some(tag) == self.identity_tag => {
                self.identity_end_offset = end_offset;
                self.attempt.get_or_insert(0);
            }
            Some(_) => self.next_offset = end_offset,
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use torpor_api::v1;

    use super::*;
    use crate::grpc::encode_message;

    #[test]
    fn attempt_of_each_write_is_found_in_chunks_of_any_size() {
        // These bytes look like an identity with attempt 1, in each of the three requests.
        let key = Bytes::from([0x12, 2, 0x20, 1, 0x1a, 2, 0x20, 1, 0x22, 2, 0x20, 1].repeat(20));
        for attempt in [None, Some(0), Some(1), Some(2), Some(129)] {
            let identity = attempt.map(|attempt| v1::TxnIdentity {
                id: key.slice(..16),
                first_try_ms: 1 << 40,
                record_key: key.clone(),
                attempt,
            });
            let (value, origin, partition_key) = (key.clone(), key.clone(), key.clone());
            let put = v1::PutRequest {
                key: key.clone(),
                value,
                identity,
                origin,
                partition_key,
                ttl_ms: Some(1),
            };
            let v1::PutRequest { key, identity, origin, partition_key, .. } = put.clone();
            let delete = v1::DeleteRequest { key, identity, origin, partition_key };
            for (method, body) in [
                ("Put", encode_message(&put)),
                ("Delete", encode_message(&delete)),
                ("Commit", encode_message(&v1::CommitRequest::from(put))),
            ] {
                for chunk_bytes in [1, 7, body.len()] {
                    let mut scanner = AttemptScanner::new(&format!("/torpor.v1.Torpor/{method}"));
                    body.chunks(chunk_bytes).for_each(|chunk| scanner.scan_chunk(chunk));
                    assert_eq!(scanner.attempt, attempt, "{method} in chunks of {chunk_bytes}");
                }
            }
        }
    }

    #[test]
    fn malformed_write_is_no_first_try() {
        let mut scanner = AttemptScanner::new("/torpor.v1.Torpor/Put");
        [&[0xff; 100][..], &[0; 100], &[0; 100]].iter().for_each(|it| scanner.scan_chunk(it));
        assert_eq!(scanner.get_try_kind(), TryKind::Unstated);
    }
}
