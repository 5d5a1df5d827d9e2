//! The requests of a recovery to single nodes.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use torpor_proto::{Error, NodeId, codec};

use super::{PlacementRecoveryOptions, RecoveryRequest, RecoveryResponse};
use crate::bootstrap::client::{Endpoint, create_unexpected_error, retry_attempt};

impl PlacementRecoveryOptions {
    /// Repeats no request, since a member that has retired has no image any more.
    pub(super) async fn try_fetch_image(&self, member: &Endpoint) -> Result<Vec<Bytes>, Error> {
        fetch_export(member, None, async |request| {
            member.call_recovery(request, self.timeout).await
        })
        .await
    }

    pub(super) async fn fetch_export<T: DeserializeOwned>(
        &self,
        node: &Endpoint,
    ) -> Result<T, Error> {
        fetch_export(node, None, async |request| self.send_request(node, request).await).await
    }

    pub(super) async fn send_request(
        &self,
        node: &Endpoint,
        request: RecoveryRequest,
    ) -> Result<RecoveryResponse, Error> {
        let timeout = self.timeout;
        retry_attempt(Some(timeout), async || node.call_recovery(request.clone(), timeout).await)
            .await
    }

    pub(super) fn connect(&self, address: &str) -> Result<Endpoint, Error> {
        Endpoint::parse(address, self.credentials.clone())
            .map_err(|error| Error::InvalidArgument(error.to_string()))
    }
}

pub(super) async fn fetch_export<T: DeserializeOwned>(
    node: &Endpoint,
    reader: Option<NodeId>,
    send_request: impl AsyncFn(RecoveryRequest) -> Result<RecoveryResponse, Error>,
) -> Result<T, Error> {
    let mut export = Vec::new();
    loop {
        let request = RecoveryRequest::Export { reader, offset: export.len() };
        match send_request(request).await? {
            RecoveryResponse::Page { bytes, .. } if !bytes.is_empty() => export.extend(bytes),
            RecoveryResponse::Page { checksum, .. } if checksum == crc32fast::hash(&export) => {
                return codec::decode(&export).map_err(|_| create_unexpected_error());
            }
            _ => {
                return Err(Error::Unavailable(format!(
                    "the state of the node at {} has changed; repeat the recovery",
                    node.address
                )));
            }
        }
    }
}
