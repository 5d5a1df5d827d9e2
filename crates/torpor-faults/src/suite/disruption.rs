//! Applies a set of crashes, pauses and cut links, derives what may still be served, and repairs it.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use torpor_local::proxy::Link;
use torpor_local::{Node, Role};

use super::testbed::{STEP_TIMEOUT, Testbed};
use crate::history::{Event, Outage, Timestamp};
use crate::wait::wait_until;

#[derive(Default)]
pub struct Disruption {
    pub killed: Vec<Node>,
    pub paused: Vec<Node>,
    pub cut_links: BTreeSet<Link>,
    /// The key whose region the disruption aims at.
    pub key: String,
    /// One-way links can confirm a leader where no pair is connected, so nothing must be refused.
    pub has_random_links: bool,
    /// Any store may lose the timestamp service, so no region must advance.
    pub may_cut_timestamp_service: bool,
}

impl Disruption {
    /// Loses what any of `senders` sends to any of `receivers`.
    pub fn cut_one_way(&mut self, senders: &[Node], receivers: &[Node]) {
        for sender in senders {
            let links = receivers.iter().map(|node| Link::Peer { from: sender.id, to: node.id });
            self.cut_links.extend(links);
        }
    }

    pub fn cut_both_ways(&mut self, left: &[Node], right: &[Node]) {
        self.cut_one_way(left, right);
        self.cut_one_way(right, left);
    }

    fn can_deliver(&self, from: u32, to: u32) -> bool {
        !self.killed.iter().chain(&self.paused).any(|node| node.id == from || node.id == to)
            && !self.cut_links.contains(&Link::Peer { from, to })
    }

    /// Two of three voters are a majority.
    fn has_majority(&self, voters: &[u32]) -> bool {
        let is_connected = |a, b| a != b && self.can_deliver(a, b) && self.can_deliver(b, a);
        voters.iter().any(|&a| voters.iter().any(|&b| is_connected(a, b)))
    }
}

impl Testbed {
    pub async fn run_disruption(&mut self, disruption: &Disruption) -> Result<()> {
        let mut outage = self.derive_outage(disruption);
        let is_total = disruption.may_cut_timestamp_service || outage.is_timestamp_service_down;
        let keys = if is_total { self.get_keys() } else { &outage.keys_without_majority };
        self.record_event(Event::LagExemptionBegin { keys: keys.to_vec() });

        let start = Instant::now();
        self.proxy.set_cut_links(disruption.cut_links.clone());
        self.kill_nodes(&disruption.killed).await?;
        self.pause_nodes(&disruption.paused).await?;
        if !is_total {
            outage.fault_ts = Some(self.get_timestamp().await?);
        }
        if !disruption.has_random_links {
            self.record_event(Event::OutageBegin(outage.clone()));
            self.probe_outage(&outage, &disruption.key).await?;
        } else if !is_total {
            self.wait_until_resolved(&outage.keys_without_majority).await?;
        }
        tokio::time::sleep(self.fault_duration.saturating_sub(start.elapsed())).await;
        self.record_event(Event::OutageEnd);

        self.proxy.set_cut_links(BTreeSet::new());
        disruption.paused.iter().try_for_each(|node| self.cluster.resume_node(&node.name))?;
        self.start_nodes(&disruption.killed).await?;
        self.record_event(Event::LagExemptionEnd);
        Ok(())
    }

    pub fn derive_outage(&self, disruption: &Disruption) -> Outage {
        let list_ids = |role| self.list_nodes(role).iter().map(|node| node.id).collect::<Vec<_>>();
        let stores = list_ids(Role::Store);
        let hears_no_store = |store: &u32| {
            stores.iter().all(|other| other == store || !disruption.can_deliver(*other, *store))
        };
        let lacks_majority =
            |key: &&String| !disruption.has_majority(&self.recording.find_replica_stores(key));
        Outage {
            isolated_stores: stores.iter().copied().filter(hears_no_store).collect(),
            keys_without_majority: self.get_keys().iter().filter(lacks_majority).cloned().collect(),
            fault_ts: None,
            is_timestamp_service_down: !disruption.has_majority(&list_ids(Role::Placement)),
        }
    }

    /// Reads `key` at each replica, and writes it. The checker judges the replies.
    pub async fn probe_key(&self, key: &str) {
        let stores = self.recording.find_replica_stores(key);
        let reads = stores.iter().map(|store| self.recording.send_get(key, Some(*store)));
        let _ = join(join_all(reads), self.send_puts(vec![key.into()])).await;
    }

    /// Waits for what must keep working, and requests what must be refused.
    async fn probe_outage(&self, outage: &Outage, key: &str) -> Result<()> {
        if !outage.is_timestamp_service_down {
            self.wait_until_resolved(&outage.keys_without_majority).await?;
            if !outage.keys_without_majority.iter().any(|other| other == key) {
                let write_key = async || self.send_puts(vec![key.into()]).await;
                wait_until("the region commits", STEP_TIMEOUT, write_key).await?;
            }
        }
        self.probe_key(key).await;
        match outage.fault_ts {
            Some(fault_ts) => self.check_isolated_replicas_stall(outage, key, fault_ts).await,
            None => Ok(()),
        }
    }

    /// A consumer moves on to another replica, so the isolated one is asked directly.
    async fn check_isolated_replicas_stall(
        &self,
        outage: &Outage,
        key: &str,
        fault_ts: Timestamp,
    ) -> Result<()> {
        if outage.isolated_stores.is_empty() {
            return Ok(());
        }
        let get_region = async || Ok(self.get_client().get_region(key.to_owned()).await?);
        let region = wait_until("the region is described", STEP_TIMEOUT, get_region).await?;
        for status in region.replicas.iter().filter_map(|(_, status)| status.as_ref().ok()) {
            ensure!(
                !outage.isolated_stores.contains(&status.store.0) || status.resolved_ts < fault_ts,
                "a replica that has been isolated since {fault_ts:?} has advanced: {status:?}"
            );
        }
        Ok(())
    }
}
