//! Feed consumers that die and resume from their checkpoints.

use std::time::Duration;

use torpor_proto::{Error, KeyRange, NodeId, RegionId};

use super::workload::OPERATION_CLIENT_COUNT;
use crate::cluster::{Cluster, Pending};
use crate::config::get_key;
use crate::random::Random;
use crate::session::ConsumerOptions;
use crate::time::VirtualTime;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Consumers {
    random: Random,
    consumers: Vec<Consumer>,
    next_supervision: VirtualTime,
}

struct Consumer {
    node: NodeId,
    options: ConsumerOptions,
    /// The chance that one supervision ends the consumer, besides the faults of its node.
    death_percent: u32,
    task: Option<Pending<Result<(), Error>>>,
}

impl Consumers {
    pub fn draw(mut random: Random, cluster: &Cluster) -> Self {
        let clients = &cluster.get_clients()[OPERATION_CLIENT_COUNT..];
        // Every run has one consumer that shows the lag of every region.
        let mut consumers = vec![Consumer {
            node: random.choose(clients),
            options: ConsumerOptions::default(),
            death_percent: random.choose(&[0, 0, 1]),
            task: None,
        }];
        if random.draw_bool(70) {
            let stores = cluster.get_stores().to_vec();
            let nodes = if random.draw_bool(25) { &stores } else { clients };
            let region_count = cluster.environment.config.region_count;
            let mut options = ConsumerOptions {
                ranges: if random.draw_bool(50) {
                    draw_ranges(&mut random, region_count)
                } else {
                    Vec::new()
                },
                is_ordered: random.draw_bool(75),
                processing_duration: Duration::from_millis(random.choose(&[0, 0, 150, 2000])),
                ..ConsumerOptions::default()
            };
            let death_percent = random.choose(&[0, 2, 10]);
            options.feed_name = (options.is_ordered && death_percent == 10).then_some("billing");
            consumers.push(Consumer {
                node: random.choose(nodes),
                options,
                death_percent,
                task: None,
            });
        }
        Self { random, consumers, next_supervision: cluster.get_time() }
    }

    /// Ends some consumers and resumes dead ones. Returns the time of the next supervision.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        if self.next_supervision <= cluster.get_time() {
            self.next_supervision = cluster.get_time() + SUPERVISION_INTERVAL;
            for consumer in &mut self.consumers {
                match consumer.task.as_ref().filter(|task| !task.has_ended()) {
                    Some(task) if self.random.draw_bool(consumer.death_percent) => task.cancel(),
                    None if self.random.draw_bool(30) => consumer.resume(cluster),
                    _ => {}
                }
            }
        }
        self.next_supervision
    }
}

impl Consumer {
    fn resume(&mut self, cluster: &mut Cluster) {
        if let Some(Err(Error::TooOld(_))) =
            self.task.take().and_then(|task| cluster.wait_for_task(task))
        {
            self.options.progress.reset();
        }
        let (node, options) = (self.node, self.options.clone());
        self.task = cluster.create_session(node).map(|_| cluster.start_consumer(node, options));
    }
}

/// Returns one or two ranges whose bounds can lie inside regions.
fn draw_ranges(random: &mut Random, region_count: u64) -> Vec<KeyRange> {
    let mut bounds = vec![get_key(RegionId(region_count + 1), 0)];
    for _ in 0..4 {
        let region = RegionId(random.draw_usize(1, region_count as usize) as u64);
        bounds.push(get_key(region, random.draw_usize(0, 2)));
    }
    bounds.sort();
    bounds.dedup();
    bounds.chunks_exact(2).map(|pair| KeyRange::new(pair[0].clone(), pair[1].clone())).collect()
}
