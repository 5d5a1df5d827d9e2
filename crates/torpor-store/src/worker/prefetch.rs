//! Loads replicas into the CPU's cache, so that the misses of a batch overlap.

use smallvec::SmallVec;
use torpor_proto::RegionId;
use torpor_proto::cpu_cache::{BATCH_LENGTH, prefetch};

use super::Worker;
use crate::replica::Activity;

const MAX_PREFETCHED_MUTATIONS: usize = 4;

/// How much of a replica the caller is about to use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd)]
pub enum PrefetchDepth {
    /// What a read needs.
    State,
    /// Also the log and the queues of an awake replica.
    Queues,
    /// Also the transaction that gets the next timestamp.
    Proposal,
    /// `Queues`, and what a round uses.
    Round,
}

impl Worker {
    /// Has no effect except on speed. `regions` should be at most [`BATCH_LENGTH`] long. Each
    /// pass reads only what the previous one has prefetched.
    pub fn prefetch_replicas(&self, regions: impl Iterator<Item = (RegionId, PrefetchDepth)>) {
        let regions = SmallVec::<[_; BATCH_LENGTH]>::from_iter(regions);
        if regions.len() < 2 {
            return;
        }
        let found =
            regions.into_iter().filter_map(|(id, depth)| Some((&**self.replicas.get(&id)?, depth)));
        let found = SmallVec::<[_; BATCH_LENGTH]>::from_iter(found);
        found.iter().for_each(|(replica, _)| prefetch(*replica));
        let mut awake_replicas = SmallVec::<[_; BATCH_LENGTH]>::new();
        for (replica, depth) in found {
            // Elections and claims visit millions of hibernated replicas, and read no key.
            if depth == PrefetchDepth::State || replica.get_awake().is_some() {
                let range = &replica.state.descriptor.range;
                prefetch(&*range.start);
                prefetch(&*range.end);
            }
            prefetch(replica.get_links());
            if let Activity::Awake(awake) = &replica.activity {
                match depth {
                    PrefetchDepth::State => {
                        awake.group.prefetch_state();
                        prefetch(&awake.pipeline);
                    }
                    _ => prefetch(&**awake),
                }
                awake_replicas.push((awake, depth));
            }
        }
        for (awake, depth) in &awake_replicas {
            awake.pipeline.as_deref().into_iter().for_each(prefetch);
            if *depth >= PrefetchDepth::Queues {
                awake.group.prefetch();
                awake.recent_writes.prefetch();
            }
            if *depth == PrefetchDepth::Round {
                awake.barriers.prefetch();
            }
        }
        awake_replicas.retain(|(_, depth)| *depth >= PrefetchDepth::Queues);
        for (awake, _) in &awake_replicas {
            awake.group.prefetch_unapplied_entries();
            awake.pipeline.iter().for_each(|pipeline| pipeline.prefetch());
        }
        awake_replicas.retain(|(_, depth)| *depth == PrefetchDepth::Proposal);
        let pipelines = awake_replicas.iter().filter_map(|(awake, _)| awake.pipeline.as_deref());
        let txns = pipelines.filter_map(|pipeline| pipeline.find_next_txn());
        txns.clone().for_each(prefetch);
        txns.clone().for_each(|txn| prefetch(&*txn.mutations));
        for mutation in txns.flat_map(|txn| txn.mutations.iter().take(MAX_PREFETCHED_MUTATIONS)) {
            prefetch(&**mutation.key());
            mutation.value().into_iter().for_each(|value| prefetch(&**value));
        }
    }

    /// Calls `visit` for each of `items`, whose replicas are prefetched a batch at a time.
    pub(crate) fn visit_prefetched<T>(
        &mut self,
        items: &[T],
        get_region: impl Fn(&T) -> RegionId,
        mut visit: impl FnMut(&mut Self, &T),
    ) {
        for batch in items.chunks(BATCH_LENGTH) {
            let regions = batch.iter().map(|item| (get_region(item), PrefetchDepth::Round));
            self.prefetch_replicas(regions);
            batch.iter().for_each(|item| visit(self, item));
        }
    }
}
