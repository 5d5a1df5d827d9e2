//! A placement member's answer to a call that only stores serve.

use axum::extract::Request;
use rand::seq::IteratorRandom;
use tonic::Status;
use torpor_api::error::{STORES_TRAILER, WriteError};
use torpor_proto::Error;
use torpor_proto::placement::NodeRole;
use torpor_proto::txn::TryKind;

use super::admission::read_try_kind;
use crate::process::Process;

/// With the longest host names, they fit in the 8 KiB of trailers that clients accept.
const MAX_LISTED_STORES: usize = 16;

pub async fn redirect_to_stores(process: &Process, request: Request) -> Status {
    let message = "this node is a placement member; send the request to a store";
    let mut status = match read_try_kind(request).await {
        Ok(kind @ TryKind::Resend) => {
            WriteError::Refused(Error::Unavailable(message.into()), kind).into()
        }
        Ok(_) => Status::unimplemented(message),
        Err(status) => return status,
    };
    let topology = process.get_node().ok().map(|node| node.topology.get_topology());
    let stores = topology.iter().flat_map(|topology| topology.list_nodes(NodeRole::Store));
    let addresses = stores.map(|store| &*store.addresses.client);
    if let Ok(trailer) =
        addresses.choose_multiple(&mut rand::rng(), MAX_LISTED_STORES).join(",").parse()
    {
        status.metadata_mut().insert(STORES_TRAILER, trailer);
    }
    status
}
