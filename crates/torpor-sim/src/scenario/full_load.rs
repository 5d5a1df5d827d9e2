//! One fault at a time, under an open-loop load that uses most of the stores' capacity.

use std::time::Duration;

use strum::VariantArray;

use super::fault_kinds::{FaultKind, draw_faults};
use crate::cluster::Cluster;
use crate::fault::{Fault, Links};
use crate::random::Random;
use crate::session::ConsumerOptions;

const CONSUMER_COUNT: usize = 3;
/// A fault takes about half of this, and its load costs several times the events of another profile's.
const DURATION_PER_FAULT: Duration = Duration::from_secs(30);

pub(super) fn run_faults_at_full_load(
    cluster: &mut Cluster,
    mut random: Random,
    duration: Duration,
) {
    for client in cluster.get_clients().into_iter().rev().take(CONSUMER_COUNT) {
        cluster.start_consumer(client, ConsumerOptions::default());
    }
    for _ in 0..duration.div_duration_f64(DURATION_PER_FAULT).ceil() as u32 {
        let fault_duration = random.draw_log_uniform_ms(500, 8000);
        cluster.run_fault_at_full_load(fault_duration, |cluster| draw_fault(&mut random, cluster));
    }
}

/// A quarter of the faults leave the placement service without a majority.
fn draw_fault(random: &mut Random, cluster: &mut Cluster) -> Vec<Fault> {
    let members = cluster.get_members();
    let node = random.choose(&(cluster.get_stores() | members).to_vec());
    let leader = cluster.get_placement_leader().unwrap_or(node);
    let others = members - random.choose(&members.to_vec());
    match random.draw_usize(0, 7) {
        0 => vec![Fault::CutLinks(Links::between(members, members))],
        1 => others.iter().map(Fault::PauseProcess).collect(),
        index => {
            let kind = random.choose(FaultKind::VARIANTS);
            draw_faults(random, cluster, kind, if index == 2 { leader } else { node })
        }
    }
}
