//! Collects the busiest keys, regions or clients from every store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use torpor_proto::inspection::Inspection;
use torpor_proto::placement::NodeRole;
use torpor_proto::request::{ClientId, Request, Response};
use torpor_proto::traffic::{Grouping, Subject, TrafficEntry, rank_traffic};
use torpor_proto::{Error, NodeId};
use torpor_routing::{Network, Router};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Traffic {
    /// The busiest for reads, and then those for writes.
    pub entries: Vec<TrafficEntry>,
    /// Their requests are missing.
    pub silent_stores: Vec<NodeId>,
}

/// Needs no placement service. `timeout` applies to each of at most two rounds of requests.
pub async fn collect_traffic(
    router: &Router<impl Network>,
    grouping: Grouping,
    limit: usize,
    timeout: Duration,
) -> Result<Traffic, Error> {
    let (topology, deadline) = (router.get_topology(), router.get_network().now() + timeout);
    let calls = topology.list_nodes(NodeRole::Store).map(|store| async move {
        let request = Request::Inspect(Inspection::GetTraffic(grouping));
        (store.id, router.get_network().call(store.id, request, deadline).await)
    });
    let (mut entries, mut silent_stores) = (Vec::new(), Vec::new());
    for (store, response) in join_all(calls).await {
        match response {
            Ok(Ok(Response::Traffic(store_entries))) => entries.extend(store_entries),
            Ok(Err(error @ Error::PermissionDenied(_))) => return Err(error),
            _ => silent_stores.push(store),
        }
    }
    let names = fetch_client_names(router, &entries, timeout).await;
    for entry in &mut entries {
        if let Subject::Connection(id) = &entry.subject
            && let Some(name) = names.get(id)
        {
            entry.subject = Subject::Client(name.clone());
        }
    }
    Ok(Traffic { entries: rank_traffic(entries, limit), silent_stores })
}

async fn fetch_client_names(
    router: &Router<impl Network>,
    entries: &[TrafficEntry],
    timeout: Duration,
) -> BTreeMap<ClientId, String> {
    let mut connections = BTreeMap::<NodeId, BTreeSet<ClientId>>::new();
    for entry in entries {
        if let Subject::Connection(id) = entry.subject {
            connections.entry(id.find_store().unwrap_or_default()).or_default().insert(id);
        }
    }
    let deadline = router.get_network().now() + timeout;
    let calls = connections.into_iter().map(|(store, ids)| async move {
        let inspection = Inspection::NameClients(ids.iter().copied().collect());
        match router.inspect_store(store, inspection, deadline).await? {
            Response::ClientNames(names) => Some(ids.into_iter().zip(names)),
            _ => None,
        }
    });
    join_all(calls).await.into_iter().flatten().flatten().collect()
}
