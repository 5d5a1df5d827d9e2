//! The faults. Each returns once it has been repaired.

use std::slice::from_ref;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use torpor_bench::scenario::overload::OverloadCase;
use torpor_local::proxy::Link;
use torpor_local::{Node, Role};

use super::damage::Tear;
use super::disruption::Disruption;
use super::old_disk::DiskLoss;
use super::operator_mistakes::Mistake;
use super::testbed::{Testbed, get_client_port};

/// The *leader* is the store that leads a randomly chosen region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    KillLeader,
    PauseLeader,
    /// Restarts the leader before anyone suspects it, several times.
    RestartLeaderRepeatedly,
    KillFollowers,
    KillZone,
    PauseZone,
    KillTimestampLeader,
    PauseTimestampLeader,
    KillTimestampMajority,
    KillEveryProcess,
    /// Clients, consumers and the timestamp service still reach the leader.
    CutLeaderFromPeers,
    /// Like `CutLeaderFromPeers`, and the followers are cut from each other.
    CutReplicasApart,
    CutLeaderInbound,
    CutLeaderOutbound,
    CutLeaderFromOneFollower,
    CutLeaderFromTimestampService,
    CutLeaderFromClients,
    CutTimestampLeaderFromMembers,
    CutZone,
    /// Cuts a quarter of the one-way links between stores.
    CutRandomLinks,
    /// Cuts random links between any nodes, and kills and pauses random nodes.
    CombineRandomFaults,
    ResetConnections,
    /// Kills the leader's store, and removes it from the cluster.
    RemoveLeader,
    TearLog(Tear),
    FlipLogBit,
    FlipEngineBit,
    LoseDisk(Role, DiskLoss),
    MakeMistake(Mistake),
    /// Stops the writes, and counts the per-region messages.
    StayIdle,
    #[strum(to_string = "overload by {0:?}")]
    Overload(OverloadCase),
}

impl Testbed {
    pub async fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        let key = self.choose_key();
        let (leader, followers) = self.find_replicas(&key).await?;
        match fault {
            Fault::RestartLeaderRepeatedly => self.restart_repeatedly(&leader).await,
            Fault::ResetConnections => {
                for _ in 0..5 {
                    self.proxy.reset_connections();
                    tokio::time::sleep(self.fault_duration / 5).await;
                }
                Ok(())
            }
            Fault::TearLog(tear) => self.tear_log(&leader, tear).await,
            Fault::RemoveLeader => self.remove_store(&leader).await,
            Fault::FlipLogBit => self.flip_log_bit(&leader).await,
            Fault::FlipEngineBit => self.flip_engine_bits(&leader).await,
            Fault::LoseDisk(role, loss) => self.lose_disk(role, loss).await,
            Fault::MakeMistake(mistake) => {
                self.inject_mistake(mistake, [leader, followers[0].clone()]).await
            }
            Fault::Overload(case) => self.run_overload(case).await,
            Fault::StayIdle => self.check_silence().await,
            _ => {
                let disruption = self.plan_disruption(fault, leader, followers).await?;
                self.run_disruption(&Disruption { key, ..disruption }).await
            }
        }
    }

    async fn plan_disruption(
        &mut self,
        fault: Fault,
        leader: Node,
        followers: Vec<Node>,
    ) -> Result<Disruption> {
        let (stores, members) = (self.list_nodes(Role::Store), self.list_nodes(Role::Placement));
        let timestamp_leader = [self.find_timestamp_leader().await?];
        let nodes = self.cluster.get_nodes().to_vec();
        // Half of the zone faults also take the timestamp leader.
        let zone = if self.rng.random() { &leader.zone } else { &timestamp_leader[0].zone };
        let (in_zone, out_of_zone): (Vec<_>, Vec<_>) =
            nodes.iter().cloned().partition(|node| node.zone == *zone);
        let leader = [leader];
        let mut plan = Disruption::default();
        match fault {
            Fault::KillLeader => plan.killed = leader.into(),
            Fault::PauseLeader => plan.paused = leader.into(),
            Fault::KillFollowers => plan.killed = followers,
            Fault::KillZone => plan.killed = in_zone,
            Fault::PauseZone => plan.paused = in_zone,
            Fault::KillTimestampLeader => plan.killed = timestamp_leader.into(),
            Fault::PauseTimestampLeader => plan.paused = timestamp_leader.into(),
            Fault::KillTimestampMajority => {
                plan.killed =
                    members.into_iter().filter(|n| n.id != timestamp_leader[0].id).collect();
            }
            Fault::KillEveryProcess => plan.killed = nodes,
            Fault::CutLeaderFromPeers => plan.cut_both_ways(&leader, &stores),
            Fault::CutReplicasApart => {
                plan.cut_both_ways(&leader, &stores);
                plan.cut_one_way(&followers, &followers);
            }
            Fault::CutLeaderInbound => plan.cut_one_way(&stores, &leader),
            Fault::CutLeaderOutbound => plan.cut_one_way(&leader, &stores),
            Fault::CutLeaderFromOneFollower => plan.cut_both_ways(&leader, &followers[..1]),
            Fault::CutLeaderFromTimestampService => plan.cut_both_ways(&leader, &members),
            Fault::CutLeaderFromClients => {
                plan.cut_links.insert(Link::Client { port: get_client_port(&leader[0]) });
            }
            Fault::CutTimestampLeaderFromMembers => plan.cut_both_ways(&timestamp_leader, &members),
            Fault::CutZone => plan.cut_both_ways(&in_zone, &out_of_zone),
            Fault::CutRandomLinks => self.cut_random_links(&mut plan, &stores),
            Fault::CombineRandomFaults => {
                self.cut_random_links(&mut plan, &nodes);
                plan.may_cut_timestamp_service = true;
                plan.killed = nodes.choose_multiple(&mut self.rng, 3).cloned().collect();
                plan.paused = plan.killed.split_off(2);
            }
            _ => unreachable!("{fault} is not a disruption"),
        }
        Ok(plan)
    }

    fn cut_random_links(&mut self, plan: &mut Disruption, nodes: &[Node]) {
        plan.has_random_links = true;
        for sender in nodes {
            let receivers = nodes.iter().filter(|_| self.rng.random_bool(0.25));
            plan.cut_one_way(from_ref(sender), &receivers.cloned().collect::<Vec<_>>());
        }
    }

    /// The kills land anywhere in recovery, since nothing waits for the node to serve.
    async fn restart_repeatedly(&mut self, node: &Node) -> Result<()> {
        for _ in 0..4 {
            self.kill_nodes(from_ref(node)).await?;
            self.cluster.start_node(&node.name)?;
            tokio::time::sleep(Duration::from_millis(self.rng.random_range(0..400))).await;
        }
        self.kill_nodes(from_ref(node)).await?;
        self.start_nodes(from_ref(node)).await
    }
}
