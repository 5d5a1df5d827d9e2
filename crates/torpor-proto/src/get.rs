//! A fresh read of one key, in borrowed form. Its encodings equal those of [`Request`] and [`Reply`], so a
//! store reads and answers it without an allocation.
//!
//! [`Request`]: crate::request::Request
//! [`Reply`]: crate::request::Reply

use serde::{Deserialize, Serialize, Serializer};
use smallvec::smallvec;

use crate::read::{Consistency, ReadRequest, ReadTarget};
use crate::request::{ClientId, GrantId, RegionOperation, RegionRequest};
use crate::{Key, NodeId, RegionId, Timestamp, codec};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Get<'a> {
    pub region: RegionId,
    pub key: &'a [u8],
    /// As in [`RegionRequest`].
    pub timeout_ms: u32,
    pub has_alternative: bool,
}

/// Encodes as the first variant of any enum whose content encodes as `T`, and decodes no other variant.
#[derive(Serialize, Deserialize)]
enum FirstVariant<T> {
    Content(T),
}

/// The tags of `RegionOperation::Read` and `ReadTarget::Keys`, and the key count.
type KeysPrefix = FirstVariant<FirstVariant<usize>>;
/// The key, `Consistency::Fresh`, and the last fields of a [`RegionRequest`].
type GetSuffix<'a> = (&'a [u8], FirstVariant<()>, u32, ClientId, Option<GrantId>, bool);

impl<'a> Get<'a> {
    pub fn from_request(request: &'a RegionRequest) -> Option<Self> {
        let RegionRequest { region, timeout_ms, has_alternative, .. } = *request;
        let RegionOperation::Read(read) = &request.operation else { return None };
        Some(Self { region, key: read.find_get_key()?, timeout_ms, has_alternative })
    }

    pub fn create_request(self, client: ClientId) -> RegionRequest {
        let Self { region, key, timeout_ms, has_alternative } = self;
        let target = ReadTarget::Keys(smallvec![Key::copy_from_slice(key)]);
        let read = RegionOperation::Read(ReadRequest { target, consistency: Consistency::Fresh });
        RegionRequest { timeout_ms, client, has_alternative, ..RegionRequest::new(region, read) }
    }

    /// Decodes the `Request` at the start of `bytes` if it is a get, and also returns the bytes after it.
    #[inline]
    pub fn decode_prefix(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        use FirstVariant::Content;
        let (Content((region, Content(Content(1)))), bytes) =
            postcard::take_from_bytes::<FirstVariant<(RegionId, KeysPrefix)>>(bytes).ok()?
        else {
            return None;
        };
        let ((key, _, timeout_ms, _, _, has_alternative), bytes) =
            postcard::take_from_bytes::<GetSuffix<'_>>(bytes).ok()?;
        Some((Self { region, key, timeout_ms, has_alternative }, bytes))
    }
}

impl ReadRequest {
    /// Returns the key, if this is a fresh read of one key.
    pub fn find_get_key(&self) -> Option<&Key> {
        match (&self.target, self.consistency) {
            (ReadTarget::Keys(keys), Consistency::Fresh) if keys.len() == 1 => keys.first(),
            _ => None,
        }
    }
}

/// A borrowed [`Row`](crate::read::Row).
#[derive(Clone, Copy, Serialize)]
pub struct RowRef<'a> {
    #[serde(serialize_with = "serialize_bytes")]
    pub key: &'a [u8],
    #[serde(serialize_with = "serialize_bytes")]
    pub value: &'a [u8],
    pub commit_ts: Timestamp,
    pub expires_at_ms: Option<u64>,
}

fn serialize_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Appends the encoding of the `Reply` of `store` to a get that has found `row`.
#[inline]
pub fn encode_get_reply(row: Option<RowRef<'_>>, store: NodeId, buffer: &mut Vec<u8>) {
    let (last_covered_key, read_ts) = (None::<()>, None::<Timestamp>);
    let response = FirstVariant::Content((row.as_slice(), last_covered_key, read_ts, store));
    codec::encode_into(&Ok::<_, ()>(response), buffer);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read::{ReadResponse, Row};
    use crate::request::{Reply, Request, Response};

    const GET: Get<'_> =
        Get { region: RegionId(70_000), key: b"shipment", timeout_ms: 900, has_alternative: true };

    #[test]
    fn get_is_decoded_from_the_encoding_of_its_request() {
        let request = GET.create_request(ClientId(300));
        assert_eq!(Get::from_request(&request), Some(GET));
        let bytes = [codec::encode(&Request::Region(request)), vec![9]].concat();
        assert_eq!(Get::decode_prefix(&bytes), Some((GET, &[9][..])));
        for length in 0..bytes.len() - 1 {
            assert_eq!(Get::decode_prefix(&bytes[..length]), None, "length {length}");
        }
    }

    #[test]
    fn other_requests_are_not_gets() {
        let create_read = |keys: &[&'static str], consistency| {
            let target = ReadTarget::Keys(keys.iter().copied().map(Key::from).collect());
            RegionOperation::Read(ReadRequest { target, consistency })
        };
        for operation in [
            create_read(&[], Consistency::Fresh),
            create_read(&["a", ""], Consistency::Fresh),
            create_read(&["a"], Consistency::FreshSnapshot),
            create_read(&["a"], Consistency::At(Timestamp(0))),
            RegionOperation::GetReplicaStatus,
        ] {
            let request = RegionRequest::new(RegionId(1), operation);
            assert_eq!(Get::from_request(&request), None);
            let bytes = [codec::encode(&Request::Region(request)), vec![0; 20]].concat();
            assert_eq!(Get::decode_prefix(&bytes), None);
        }
        assert_eq!(Get::decode_prefix(&codec::encode(&Request::Ping)), None);
    }

    #[test]
    fn borrowed_reply_has_the_encoding_of_the_owned_one() {
        let (commit_ts, store, value) = (Timestamp(1 << 50), NodeId(4), [0xff; 200]);
        for row in [None, Some(None), Some(Some(1 << 40))] {
            let create_row = |expires_at_ms| {
                let (key, value) = (GET.key.into(), value.to_vec().into());
                Row { key, value, commit_ts, expires_at_ms }
            };
            let rows = row.map(create_row).into_iter().collect();
            let expected = ReadResponse { rows, last_covered_key: None, read_ts: None, store };
            let (mut actual, key, value) = (Vec::new(), GET.key, &value[..]);
            let row = row.map(|expires_at_ms| RowRef { key, value, commit_ts, expires_at_ms });
            encode_get_reply(row, store, &mut actual);
            assert_eq!(actual, codec::encode(&Reply::Ok(Response::Read(expected))));
        }
    }
}
