//! The kinds of random faults, and how each is drawn around one target node.

use torpor_proto::NodeId;

use crate::cluster::Cluster;
use crate::config::AUDITOR;
use crate::fault::{Fault, Links, MessageFilter};
use crate::filters;
use crate::node_set::NodeSet;
use crate::random::Random;

const HELD_MESSAGES: [MessageFilter; 14] = [
    filters::COMMANDS,
    filters::REGION_REPORTS,
    filters::CHECKS,
    filters::MEMBER_MESSAGES,
    filters::REGION_MESSAGES,
    filters::REQUESTS,
    filters::REPLIES,
    filters::APPENDS,
    filters::APPEND_ACCEPTANCES,
    filters::COMMIT_NOTICES,
    filters::READ_QUERIES,
    filters::READ_CONFIRMATIONS,
    filters::TIMESTAMP_REPLIES,
    filters::DECISION_REPLIES,
];

#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub(super) enum FaultKind {
    Isolate,
    /// Clients, consumers and the other role still reach the target.
    CutFromPeers,
    CutFromPlacement,
    CutFromClients,
    CutOneLink,
    CutOneWay,
    IsolateZone,
    RandomPartition,
    HoldAllMessages,
    HoldOneKind,
    LoseMessages,
    DelayMessages,
    ReorderMessages,
    BreakConnections,
    PauseProcess,
    /// The target resumes with no news of what happened, and with its clients' requests queued.
    PauseAndCutFromPeers,
    PauseWorker,
    Kill,
    PowerLoss,
    ZonePowerLoss,
    ClusterPowerLoss,
    SlowDisk,
    HangDisk,
    FillDisk,
    HandOver,
    StepClock,
    /// The timestamp service's time goes back, and its leader is replaced meanwhile.
    StepMemberClocksAndKill,
}

/// Returns the faults to inject together. Broken connections need no repair, so they happen here.
pub(super) fn draw_faults(
    random: &mut Random,
    cluster: &mut Cluster,
    kind: FaultKind,
    node: NodeId,
) -> Vec<Fault> {
    let (stores, members) = (cluster.get_stores(), cluster.get_members());
    let servers = stores | members;
    let clients: NodeSet = cluster.get_clients().into_iter().collect();
    let zone = cluster.get_zone_servers(cluster.environment.network.get_zone_index(node));
    let peers = if members.contains(node) { members } else { stores } - node;
    let one_peer = NodeSet::from(random.choose(&peers.to_vec()));
    let others = random.choose(&[one_peer, peers, servers - node, (servers | clients) - node]);
    let one_way = random.choose(&[Links::one_way(node, others), Links::one_way(others, node)]);
    let links = random.choose(&[one_way, Links::between(node, others)]);
    let lose_power = |node| Fault::Crash { node, is_power_loss: true };
    let degrade = |loss_percent, max_delay, is_reordering| Fault::DegradeLinks {
        links,
        loss_percent,
        max_delay,
        is_reordering,
    };
    let fault = match kind {
        FaultKind::Isolate => Fault::CutLinks(Links::around(node)),
        FaultKind::CutFromPeers => Fault::CutLinks(Links::between(node, peers)),
        FaultKind::CutFromPlacement => Fault::CutLinks(Links::between(node, members)),
        FaultKind::CutFromClients => Fault::CutLinks(Links::between(node, clients)),
        FaultKind::CutOneLink => Fault::CutLinks(Links::between(node, one_peer)),
        FaultKind::CutOneWay => Fault::CutLinks(one_way),
        FaultKind::IsolateZone => Fault::CutLinks(Links::around(zone)),
        FaultKind::RandomPartition => {
            let mut draw_side =
                || (servers | clients).iter().filter(|_| random.draw_bool(40)).collect::<NodeSet>();
            Fault::CutLinks(Links::between(draw_side() | node, draw_side()))
        }
        FaultKind::HoldAllMessages => Fault::HoldMessages(links, filters::ALL),
        FaultKind::HoldOneKind => Fault::HoldMessages(links, random.choose(&HELD_MESSAGES)),
        FaultKind::LoseMessages => degrade(random.choose(&[2, 20, 60]), Default::default(), false),
        FaultKind::DelayMessages => degrade(0, random.draw_log_uniform_ms(5, 1280), false),
        FaultKind::ReorderMessages => degrade(0, random.draw_log_uniform_ms(5, 2560), true),
        FaultKind::BreakConnections => {
            cluster.break_connections(node, others - AUDITOR);
            return Vec::new();
        }
        FaultKind::PauseWorker if stores.contains(node) => {
            let worker_count = cluster.environment.config.get_worker_count(node);
            Fault::PauseWorker { store: node, worker_index: random.draw_usize(0, worker_count - 1) }
        }
        FaultKind::PauseProcess | FaultKind::PauseWorker => Fault::PauseProcess(node),
        FaultKind::PauseAndCutFromPeers => {
            return vec![Fault::CutLinks(Links::between(node, peers)), Fault::PauseProcess(node)];
        }
        FaultKind::Kill => Fault::Crash { node, is_power_loss: false },
        FaultKind::PowerLoss => lose_power(node),
        FaultKind::ZonePowerLoss => return zone.iter().map(lose_power).collect(),
        FaultKind::ClusterPowerLoss => return servers.iter().map(lose_power).collect(),
        FaultKind::SlowDisk => {
            Fault::SlowDisk { node, max_latency: random.draw_log_uniform_ms(10, 2560) }
        }
        FaultKind::FillDisk => Fault::FillDisk(node),
        FaultKind::HandOver => Fault::HandOver(node),
        FaultKind::HangDisk => Fault::HangDisk(node),
        FaultKind::StepMemberClocksAndKill => {
            let steps = members.iter().map(|node| Fault::StepClock { node, offset_ms: -2000 });
            let leader = cluster.get_placement_leader();
            let kill = leader.map(|node| Fault::Crash { node, is_power_loss: false });
            return kill.into_iter().chain(steps).collect();
        }
        FaultKind::StepClock => {
            let offset_ms =
                random.choose(&[100, 2000, 20_000, 3_600_000]) * random.choose(&[-1, 1]);
            let member = random.choose(&members.to_vec());
            Fault::StepClock { node: random.choose(&[node, member]), offset_ms }
        }
    };
    vec![fault]
}
