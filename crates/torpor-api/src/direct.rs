//! The handshake and the payload encoding of the `Direct` service.

use std::str::FromStr;
use std::time::Duration;

use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tonic::Status;
use tonic::metadata::MetadataMap;
use torpor_flow::{Cost, Credit};
use torpor_proto::codec::{DecodeError, encode_into};
use torpor_proto::get::Get;
use torpor_proto::request::Request;
use torpor_proto::version::{Version, VersionRange};
use torpor_proto::{ClusterId, NodeId};

pub use crate::coalescer::Coalescer;
pub use crate::v1::{Envelope, direct_client, direct_server};

/// A sender adds no further entry to a payload of this size.
pub const TARGET_BATCH_BYTES: usize = 1 << 20;
/// As many of the shortest requests as a client puts in one message.
const MAX_BATCH_LENGTH: usize = TARGET_BATCH_BYTES / 2;
/// The most bytes of a request payload apart from its keys and values: a full batch, and one more
/// request. One such byte can encode an empty key, which takes 32 bytes when it is decoded.
const MAX_STRUCTURE_BYTES: usize = 2 * TARGET_BATCH_BYTES;

/// In a request, the client's lowest version. In a response, the version of the stream.
const VERSION_HEADER: &str = "torpor-protocol-version";
const MAX_VERSION_HEADER: &str = "torpor-max-protocol-version";
/// Unlike the others, this header is part of the public API.
pub const CLUSTER_HEADER: &str = "torpor-cluster-id";
/// Marks a stream that carries only feed polls.
pub const FEED_HEADER: &str = "torpor-feed-polls";
const NODE_HEADER: &str = "torpor-node-id";

impl Envelope {
    pub fn new(payload: impl Into<prost::bytes::Bytes>) -> Self {
        Self { payload: payload.into(), ..Self::default() }
    }

    pub fn from_credit(credit: Credit) -> Self {
        let convert_delay = |delay: Duration| delay.as_micros().try_into().unwrap_or(u32::MAX);
        let [read_credit, write_credit, bulk_credit] =
            credit.limits.map(|limit| limit.unwrap_or_default().0.try_into().unwrap_or(u32::MAX));
        Self {
            queue_delay_us: convert_delay(credit.queue_delay),
            max_send_delay_us: convert_delay(credit.max_send_delay),
            read_credit,
            write_credit,
            bulk_credit,
            ..Self::default()
        }
    }

    pub fn get_credit(&self) -> Credit {
        let limits = [self.read_credit, self.write_credit, self.bulk_credit];
        Credit {
            queue_delay: Duration::from_micros(self.queue_delay_us.into()),
            max_send_delay: Duration::from_micros(self.max_send_delay_us.into()),
            limits: limits.map(|limit| (limit > 0).then_some(Cost(limit.into()))),
        }
    }
}

/// In request headers, the node that the client expects. In response headers, the actual node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handshake {
    pub cluster: Option<ClusterId>,
    pub node: Option<NodeId>,
}

impl Handshake {
    pub fn write(&self, headers: &mut MetadataMap) {
        self.write_with_versions(headers, VersionRange::SUPPORTED);
    }

    fn write_with_versions(&self, headers: &mut MetadataMap, versions: VersionRange) {
        headers.insert(VERSION_HEADER, versions.min.0.into());
        headers.insert(MAX_VERSION_HEADER, versions.max.0.into());
        if let Some(cluster) = self.cluster {
            headers.insert(CLUSTER_HEADER, cluster.0.into());
        }
        if let Some(node) = self.node {
            headers.insert(NODE_HEADER, node.0.into());
        }
    }

    /// Parses the peer's headers, and checks its protocol version.
    pub fn read(headers: &MetadataMap) -> Result<Self, Status> {
        negotiate_version(headers, VersionRange::SUPPORTED)?;
        Ok(Self {
            cluster: parse_header(headers, CLUSTER_HEADER)?.map(ClusterId),
            node: parse_header(headers, NODE_HEADER)?.map(NodeId),
        })
    }
}

/// Returns the highest of `versions` that the sender of `headers` supports.
fn negotiate_version(headers: &MetadataMap, versions: VersionRange) -> Result<Version, Status> {
    let min = Version(parse_header(headers, VERSION_HEADER)?.unwrap_or(0));
    let max = parse_header(headers, MAX_VERSION_HEADER)?.map_or(min, Version);
    let offered = VersionRange { min, max };
    versions.negotiate_version(offered).ok_or_else(|| {
        Status::failed_precondition(format!(
            "protocol {offered} is not supported; use a release with {versions}"
        ))
    })
}

fn parse_header<T: FromStr>(headers: &MetadataMap, name: &str) -> Result<Option<T>, Status> {
    let Some(value) = headers.get(name) else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        Some(number) => Ok(Some(number)),
        None => Err(Status::invalid_argument(format!("header {name} is not a decimal number"))),
    }
}

/// Checks a client's version and expected node, and returns the response headers. The server checks
/// the expected cluster for all of its services.
pub fn accept_handshake(
    request_headers: &MetadataMap,
    cluster: ClusterId,
    node: NodeId,
    versions: VersionRange,
) -> Result<MetadataMap, Status> {
    let version = negotiate_version(request_headers, versions)?;
    let expected = Handshake::read(request_headers)?;
    if let Some(expected_node) = expected.node.filter(|expected| *expected != node) {
        return Err(Status::failed_precondition(format!(
            "the address belongs to node {node}, not to node {expected_node}"
        )));
    }
    let mut response_headers = MetadataMap::new();
    Handshake { cluster: Some(cluster), node: Some(node) }
        .write_with_versions(&mut response_headers, VersionRange { min: version, max: version });
    Ok(response_headers)
}

/// Appends a request or a reply to a payload.
pub fn append_entry<T: Serialize>(payload: &mut Vec<u8>, id: u64, item: &T) {
    encode_into(&(id, item), payload);
}

/// Returns the entries of a payload. The iterator ends after the first error.
pub fn decode_batch<T: DeserializeOwned>(
    mut payload: &[u8],
) -> impl Iterator<Item = Result<(u64, T), DecodeError>> {
    std::iter::from_fn(move || {
        if payload.is_empty() {
            return None;
        }
        let result = postcard::take_from_bytes(std::mem::take(&mut payload));
        Some(result.map_err(DecodeError::from).map(|(entry, remainder)| {
            payload = remainder;
            entry
        }))
    })
}

/// An entry of a payload, whose request is a get.
#[derive(Clone, Copy)]
pub struct GetEntry<'a> {
    pub id: u64,
    pub get: Get<'a>,
    /// The whole entry.
    pub bytes: &'a [u8],
}

/// Returns the first entry of `payload`, if that is a get.
#[inline]
pub fn decode_get(payload: &[u8]) -> Option<GetEntry<'_>> {
    let (id, request) = postcard::take_from_bytes(payload).ok()?;
    let (get, remainder) = Get::decode_prefix(request)?;
    Some(GetEntry { id, get, bytes: &payload[..payload.len() - remainder.len()] })
}

/// Is [`decode_batch`] in bounded memory, for the payload of a client. It omits the gets for which `take_get`
/// returns true.
pub fn decode_requests(
    mut payload: &[u8],
    mut take_get: impl FnMut(GetEntry<'_>) -> bool,
) -> Result<Vec<(u64, Request)>, Status> {
    const MEAN_REQUEST_BYTES: usize = 256;
    const MAX_RESERVED_COUNT: usize = 256;
    let (mut entries, mut structure_bytes) = (Vec::new(), 0);
    for entry_count in 0.. {
        if payload.is_empty() {
            break;
        }
        if let Some(entry) = decode_get(payload).filter(|_| entry_count < MAX_BATCH_LENGTH)
            && take_get(entry)
        {
            payload = &payload[entry.bytes.len()..];
            continue;
        }
        if entries.is_empty() {
            entries.reserve(payload.len().div_ceil(MEAN_REQUEST_BYTES).min(MAX_RESERVED_COUNT));
        }
        let input = CountingInput { source: Slice::new(payload), structure_bytes };
        let mut deserializer = postcard::Deserializer::from_flavor(input);
        let entry = Deserialize::deserialize(&mut deserializer).map_err(DecodeError::from);
        (payload, structure_bytes) = deserializer.finalize().expect("a slice has a remainder");
        if structure_bytes > MAX_STRUCTURE_BYTES || entry_count == MAX_BATCH_LENGTH {
            return Err(Status::invalid_argument(format!(
                "the message has more than {MAX_BATCH_LENGTH} requests, or more than \
                 {MAX_STRUCTURE_BYTES} bytes apart from its keys and values"
            )));
        }
        entries.push(entry.map_err(|error| Status::invalid_argument(error.to_string()))?);
    }
    Ok(entries)
}

/// Ends after `MAX_STRUCTURE_BYTES` single bytes. Postcard takes a byte string as one slice.
struct CountingInput<'de> {
    source: Slice<'de>,
    structure_bytes: usize,
}

impl<'de> Flavor<'de> for CountingInput<'de> {
    type Remainder = (&'de [u8], usize);
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.structure_bytes += 1;
        if self.structure_bytes > MAX_STRUCTURE_BYTES {
            return Err(postcard::Error::DeserializeUnexpectedEnd);
        }
        self.source.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.source.size_hint().min(Some(MAX_STRUCTURE_BYTES))
    }

    fn try_take_n(&mut self, byte_count: usize) -> postcard::Result<&'de [u8]> {
        self.source.try_take_n(byte_count)
    }

    fn finalize(self) -> postcard::Result<Self::Remainder> {
        Ok((self.source.finalize()?, self.structure_bytes))
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::Key;
    use torpor_proto::placement::PlacementRequest;

    use super::*;

    #[test]
    fn request_payload_is_limited_by_its_key_count_and_not_by_its_key_bytes() {
        let decode_keys = |key_bytes: usize, key_count: usize| {
            let keys = vec![Key::from(vec![1; key_bytes]); key_count];
            let request = PlacementRequest::StageSplitKeys { offset: 0, keys };
            let mut payload = Vec::new();
            append_entry(&mut payload, 0, &Request::Placement(request.into()));
            decode_requests(&payload.repeat(3), |_| false)
        };
        assert_eq!(decode_keys(4096, 2000).unwrap().len(), 3);
        let status = decode_keys(0, MAX_STRUCTURE_BYTES / 3).map(drop).unwrap_err();
        assert!(status.message().contains("apart from its keys"), "{status}");
    }

    #[test]
    fn truncated_batch_ends_with_one_error() {
        let mut payload = Vec::new();
        append_entry(&mut payload, 7, &"first");
        append_entry(&mut payload, 8, &"second");
        let entries: Vec<_> = decode_batch::<String>(&payload[..payload.len() - 1]).collect();
        assert!(matches!(&entries[..], [Ok((7, first)), Err(_)] if first == "first"));
    }

    #[test]
    fn stream_has_the_highest_version_of_both_ends() {
        let create_range = |min, max| VersionRange { min: Version(min), max: Version(max) };
        let accept = |client_versions| {
            let mut headers = MetadataMap::new();
            Handshake::default().write_with_versions(&mut headers, client_versions);
            let response = accept_handshake(&headers, ClusterId(5), NodeId(2), create_range(6, 7))?;
            negotiate_version(&response, client_versions)
        };
        assert_eq!(accept(create_range(5, 6)).unwrap(), Version(6));
        assert_eq!(accept(create_range(6, 8)).unwrap(), Version(7));
        let status = accept(create_range(5, 5)).unwrap_err();
        assert!(status.message().ends_with("use a release with versions 6 to 7"), "{status}");
    }

    #[test]
    fn handshake_refuses_other_version_or_node() {
        let accept = |cluster: Option<u64>, node: Option<u32>| {
            let mut headers = MetadataMap::new();
            Handshake { cluster: cluster.map(ClusterId), node: node.map(NodeId) }
                .write(&mut headers);
            accept_handshake(&headers, ClusterId(5), NodeId(2), VersionRange::SUPPORTED)
        };
        let actual = Handshake::read(&accept(None, None).unwrap()).unwrap();
        assert_eq!(actual, Handshake { cluster: Some(ClusterId(5)), node: Some(NodeId(2)) });
        assert!(accept(Some(5), Some(2)).is_ok());
        assert!(accept(Some(5), Some(3)).unwrap_err().message().contains("node 3"));
        assert!(
            accept_handshake(&MetadataMap::new(), ClusterId(5), NodeId(2), VersionRange::SUPPORTED)
                .is_err()
        );
    }
}
