//! Tells a partition of this router's store from an outage that the whole cluster shares.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use torpor_proto::NodeId;
use torpor_proto::placement::{NodeInfo, NodeRole, Topology};
use torpor_proto::request::Request;

use super::Router;
use super::health::SILENCE_TIMEOUT;
use super::nodes::Distance;
use crate::Network;

/// How long a neighbor must stay silent after the failure detector has reported it. A store without
/// neighbors has no such report, and uses this for every store.
const NEIGHBOR_SILENCE_DURATION: Duration = Duration::from_millis(500);
/// The same for any other store. It allows for a new TLS connection to a distant zone.
const SILENCE_DURATION: Duration = Duration::from_millis(1400);
/// A store that answers within this time causes no request to a placement member.
const PING_INTERVAL: Duration = Duration::from_millis(100);
const PROBED_STORES_PER_ZONE: usize = 8;
const MEMBER_MAJORITY: usize = 2;

impl<N: Network> Router<N> {
    /// Returns whether this store is cut from running stores of two zones.
    ///
    /// A region has one replica in each zone. So otherwise this store reaches a replica of every working
    /// majority, and another store could do no better.
    pub async fn is_isolated(&self) -> bool {
        let topology = &self.get_topology();
        let has_majority = self.query_members(topology, Request::Ping, MEMBER_MAJORITY).shared();
        let probes = self.choose_probed_stores(topology).into_iter().map(|store| {
            let is_cut = self.is_cut_from(topology, store.id, has_majority.clone());
            async move { is_cut.await.then_some(&store.zone) }
        });
        let (mut probes, mut zones) = (FuturesUnordered::from_iter(probes), BTreeSet::new());
        while zones.len() < 2
            && let Some(zone) = probes.next().await
        {
            zones.extend(zone);
        }
        zones.len() == 2
    }

    /// Returns whether this store's neighbors are silent in two zones, or `None` if it has no neighbors.
    pub fn has_lost_neighbors(&self) -> Option<bool> {
        let neighbors = self.get_network().list_silent_neighbors()?;
        let topology = self.get_topology();
        let stores = topology.nodes.iter().filter(|node| neighbors.contains(&node.id));
        Some(BTreeSet::from_iter(stores.map(|store| &store.zone)).len() >= 2)
    }

    /// Replaces the failure detector at a store without neighbors. It always pings the same store of each
    /// other zone, so that it opens few connections.
    pub async fn has_two_silent_zones(&self) -> bool {
        let (network, topology) = (self.get_network(), self.get_topology());
        let mut stores = Vec::from_iter(topology.list_nodes(NodeRole::Store));
        let get_distance = |store: &NodeInfo| self.shared.nodes.get_distance(store.id);
        let own_index = stores.iter().position(|it| get_distance(it) == Distance::SameProcess);
        stores.rotate_left(own_index.unwrap_or(0));
        stores.retain(|store| get_distance(store) == Distance::OtherZone);
        let probed_stores = BTreeMap::from_iter(stores.iter().map(|store| (&store.zone, store.id)));
        let deadline = self.compute_deadline(SILENCE_TIMEOUT);
        let pings = probed_stores.into_values().map(|id| network.call(id, Request::Ping, deadline));
        join_all(pings).await.iter().filter(|result| result.is_err()).count() >= 2
    }

    /// Returns a few other stores of each zone, first those that are known not to answer.
    fn choose_probed_stores<'a>(&self, topology: &'a Topology) -> Vec<&'a NodeInfo> {
        let silent_neighbors = self.get_network().list_silent_neighbors().unwrap_or_default();
        let mut stores = Vec::from_iter(topology.list_nodes(NodeRole::Store));
        stores.retain(|store| self.shared.nodes.get_distance(store.id) != Distance::SameProcess);
        stores.sort_by_cached_key(|store| {
            let random = self.get_network().get_random();
            (!silent_neighbors.contains(&store.id), !self.is_suspected(store.id), random)
        });
        let mut store_counts = BTreeMap::<_, usize>::new();
        stores.retain(|store| {
            let count = store_counts.entry(&store.zone).or_default();
            *count += 1;
            *count <= PROBED_STORES_PER_ZONE
        });
        stores
    }

    /// Returns whether `store` stays silent after it has answered a placement member.
    /// One that has crashed answers no member, and one that has just returned answers this store too.
    /// Without a majority of the members, any silent store can be running on their side of a partition.
    async fn is_cut_from(
        &self,
        topology: &Topology,
        store: NodeId,
        has_majority: impl Future<Output = bool>,
    ) -> bool {
        let sleep = |duration| self.get_network().sleep_until(self.compute_deadline(duration));
        let wait_for_timeout = async || {
            sleep(NEIGHBOR_SILENCE_DURATION).await;
            if self.get_network().list_silent_neighbors().is_some_and(|it| !it.contains(&store)) {
                sleep(SILENCE_DURATION - NEIGHBOR_SILENCE_DURATION).await;
            }
        };
        let is_running = async {
            let request = Request::Forward { store, request: Request::Ping.into() };
            let has_answered = self.query_members(topology, request, 1).await;
            if has_answered {
                wait_for_timeout().await;
            }
            has_answered
        };
        let is_unconfirmed = async {
            match select(pin!(has_majority), pin!(wait_for_timeout())).await {
                Either::Left((true, _)) => return false,
                Either::Left((false, timeout)) => timeout.await,
                Either::Right(_) => {}
            }
            true
        };
        let may_be_running = async {
            sleep(PING_INTERVAL).await;
            stream::select(is_running.into_stream(), is_unconfirmed.into_stream()).any(ready).await
        };
        match select(pin!(self.wait_for_contact(store)), pin!(may_be_running)).await {
            Either::Left(_) => false,
            Either::Right((may_be_running, _)) => may_be_running,
        }
    }

    /// Returns whether `request` succeeds at `min_count` placement members.
    async fn query_members(&self, topology: &Topology, request: Request, min_count: usize) -> bool {
        let (network, deadline) = (self.get_network(), self.compute_deadline(SILENCE_DURATION));
        let calls = FuturesUnordered::new();
        for member in topology.list_nodes(NodeRole::Placement) {
            calls.push(network.call(member.id, request.clone(), deadline));
        }
        let successes = calls.filter(|result| ready(matches!(result, Ok(Ok(_)))));
        successes.take(min_count).count().await == min_count
    }

    /// Returns once `store` answers a ping, or a large message moves on its link: the ping waits behind it.
    async fn wait_for_contact(&self, store: NodeId) {
        let (network, start_time) = (self.get_network(), self.get_network().now());
        let sleep = || network.sleep_until(self.compute_deadline(PING_INTERVAL));
        let ping = || network.call(store, Request::Ping, self.compute_deadline(SILENCE_DURATION));
        let answer = async {
            while ping().await.is_err() {
                sleep().await;
            }
        };
        let transfer = async {
            while network.get_slow_transfer_time(store) <= start_time {
                sleep().await;
            }
        };
        select(pin!(answer), pin!(transfer)).await;
    }
}
