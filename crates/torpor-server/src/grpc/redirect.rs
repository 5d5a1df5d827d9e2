//! A placement member's answer to a call that only stores serve.

use rand::seq::IteratorRandom;
use tonic::Status;
use torpor_api::error::STORES_TRAILER;
use torpor_proto::placement::NodeRole;

use crate::process::Process;

/// With the longest host names, they fit in the 8 KiB of trailers that clients accept.
const MAX_LISTED_STORES: usize = 16;

pub fn redirect_to_stores(process: &Process) -> Status {
    let topology = process.get_node().ok().map(|node| node.topology.get_topology());
    let stores = topology.iter().flat_map(|topology| topology.list_nodes(NodeRole::Store));
    let addresses = stores.map(|store| &*store.addresses.client);
    let mut status =
        Status::unimplemented("this node is a placement member; send the request to a store");
    if let Ok(trailer) =
        addresses.choose_multiple(&mut rand::rng(), MAX_LISTED_STORES).join(",").parse()
    {
        status.metadata_mut().insert(STORES_TRAILER, trailer);
    }
    status
}
