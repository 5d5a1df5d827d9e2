//! Drives Torpor through its Rust client.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{Stream, TryStreamExt};
use torpor_client::{Client, ClientConfig};
use torpor_feed::{FeedEvent, FeedOptions, FeedStart};
use torpor_proto::placement::{NodeRole, Topology};
use torpor_proto::read::Row;
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, Key, KeyRange, NodeId, Timestamp};
use torpor_routing::{Freshness, ReadOptions};

use crate::store::{Cluster, FeedItem, Locality, Modify, ReadResult, Scan, Store};

#[derive(Clone)]
pub struct TorporStore {
    client: Client,
    timeout: Duration,
    zone: String,
    /// The ascending nodes that `zone` had when the client connected.
    local_nodes: Vec<NodeId>,
}

/// Fails unless every one of `addresses` resolves only to loopback addresses.
pub async fn ensure_loopback(addresses: impl IntoIterator<Item = &String>) -> anyhow::Result<()> {
    for address in addresses {
        let lookup = tokio::net::lookup_host(address).await;
        let mut socket_addresses = lookup.with_context(|| format!("cannot resolve {address}"))?;
        ensure!(
            socket_addresses.all(|socket_address| socket_address.ip().to_canonical().is_loopback()),
            "{address} is not a loopback address, and the benchmark writes data and can overload the \
             cluster; pass --allow-remote to run it there"
        );
    }
    Ok(())
}

/// Reads the cluster's topology. Clients use `config.zone` if it is set, and otherwise every zone.
pub async fn describe_cluster(
    config: ClientConfig,
    is_remote_allowed: bool,
) -> anyhow::Result<Cluster<ClientConfig>> {
    if !is_remote_allowed {
        ensure_loopback(&config.endpoints).await?;
    }
    let topology = Client::connect(config.clone()).await?.get_router().get_topology();
    if !is_remote_allowed {
        // An endpoint on loopback can be a tunnel, or one node of a larger cluster.
        ensure_loopback(topology.nodes.iter().map(|node| &node.addresses.client)).await?;
    }
    let stores = topology.nodes.iter().filter(|node| node.role == NodeRole::Store);
    let zones: BTreeSet<String> =
        stores.map(|store| config.zone.as_ref().unwrap_or(&store.zone).clone()).collect();
    ensure!(!zones.is_empty(), "the cluster has no store");
    Ok(Cluster {
        metrics_credentials: config.credentials.clone(),
        client_config: config,
        zones: zones.into_iter().collect(),
        region_count: topology.region_count,
        metrics_addresses: topology.nodes.iter().map(|node| node.addresses.http.clone()).collect(),
    })
}

impl TorporStore {
    pub(crate) fn get_topology(&self) -> Arc<Topology> {
        self.client.get_router().get_topology()
    }

    pub(crate) fn get_locality(&self, store: NodeId) -> Locality {
        if self.local_nodes.binary_search(&store).is_ok() {
            return Locality::Local;
        }
        let nodes = &self.client.get_router().get_topology().nodes;
        match nodes.binary_search_by_key(&store, |node| node.id) {
            Ok(index) if nodes[index].zone == self.zone => Locality::Local,
            _ => Locality::Remote,
        }
    }
}

impl Store for TorporStore {
    type Config = ClientConfig;

    async fn connect(config: &ClientConfig, zone: &str) -> Result<Self, Error> {
        let client =
            Client::connect(ClientConfig { zone: Some(zone.into()), ..config.clone() }).await?;
        let topology = client.get_topology();
        let local_nodes =
            topology.nodes.iter().filter(|it| it.zone == zone).map(|it| it.id).collect();
        Ok(Self { client, timeout: config.timeout, zone: zone.into(), local_nodes })
    }

    async fn load_routes(&self) -> Result<(), Error> {
        self.client.get_router().load_routes(self.timeout).await
    }

    async fn get(&self, key: Key) -> Result<ReadResult<Option<Row>>, Error> {
        let result =
            self.client.get_router().get(key, ReadOptions::default(), self.timeout).await?;
        Ok(ReadResult { data: result.row, locality: self.get_locality(result.store) })
    }

    async fn update(&self, keys: &[Key], mut modify: impl Modify) -> Result<Timestamp, Error> {
        let run = self.client.transact(async |txn| {
            for mutation in modify(txn.get_stored_rows(keys).await?)? {
                match mutation {
                    Mutation::Put { key, value } => txn.put(key, value),
                    Mutation::Delete { key } => txn.delete(key),
                    _ => unreachable!("a workload has only plain puts and deletes"),
                }
            }
            Ok::<_, Error>(())
        });
        Ok(run.await?.1)
    }

    async fn scan(&self, scan: Scan) -> Result<ReadResult<Vec<Row>>, Error> {
        let mut result = ReadResult { data: Vec::new(), locality: Locality::Unknown };
        let mut freshness = scan.read_ts.map_or(Freshness::Fresh, Freshness::At);
        let mut remaining = Some(scan.range);
        while let Some(range) = remaining
            && let row_limit @ 1.. = scan.row_limit.saturating_sub(result.data.len() as u32)
        {
            let request = torpor_routing::Scan { range, is_reverse: scan.is_reverse, row_limit };
            let options = ReadOptions { freshness, store: None };
            let page = self.client.get_router().scan(request, options, self.timeout).await?;
            if let Some(row) = page.rows.first()
                && result.locality != Locality::Remote
            {
                result.locality = self.get_locality(row.store);
            }
            result.data.extend(page.rows.into_iter().map(|row| row.row));
            (remaining, freshness) = (page.remaining, Freshness::At(page.read_ts));
        }
        Ok(result)
    }

    async fn commit(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error> {
        self.client.write(mutations).await
    }

    async fn commit_bulk(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error> {
        self.client.with_overload_wait().write(mutations).await
    }

    async fn get_timestamp(&self) -> Result<Timestamp, Error> {
        self.client.get_router().get_timestamp(self.timeout).await
    }

    async fn subscribe(
        &self,
        range: KeyRange,
        start_ts: Timestamp,
    ) -> Result<impl Stream<Item = Result<FeedItem, Error>>, Error> {
        let (ranges, start) = (vec![range], FeedStart::After(start_ts));
        let options = FeedOptions { ranges, start, ..FeedOptions::default() };
        Ok(self.client.subscribe(options).await?.try_filter_map(async |event| {
            Ok(match event {
                FeedEvent::Txn(write) => Some(FeedItem::Transaction(write)),
                FeedEvent::Resolved(resolved_ts) => Some(FeedItem::Resolved(resolved_ts)),
                FeedEvent::Region { .. }
                | FeedEvent::GroupResolved { .. }
                | FeedEvent::Gap { .. }
                | FeedEvent::TxnPart(_)
                | FeedEvent::RescanPage(_)
                | FeedEvent::ScanPage { .. } => None,
            })
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_loopback_addresses_pass_the_guard() {
        ensure_loopback(&["127.0.0.1:1".into(), "[::1]:1".into()]).await.unwrap();
        // Address literals are only parsed, and the guard opens no connection.
        let error =
            ensure_loopback(&["127.0.0.1:1".into(), "192.0.2.1:1".into()]).await.unwrap_err();
        assert!(error.to_string().contains("--allow-remote"), "{error}");
    }
}
