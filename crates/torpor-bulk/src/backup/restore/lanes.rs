//! Spreads a snapshot over the stores before it is written.
//!
//! A split leaves both halves on the same stores. So an empty cluster would write everything to three of
//! them, and then move most of it. Instead the keys are divided into *lanes* of equal size, whose empty
//! regions move to one store of each zone, and all lanes are written at once.

use std::collections::BTreeMap;

use futures::future::join_all;
use torpor_client::{Client, ClusterChange, NodeId, NodeRole, Topology};

use crate::backup::chunk::Chunk;

pub(super) struct Lanes {
    /// The stores of each zone.
    zones: Vec<Vec<NodeId>>,
    /// Each has consecutive chunks, at least one.
    lanes: Vec<Vec<Chunk>>,
}

impl Lanes {
    pub fn new(topology: &Topology, chunks: &[Chunk]) -> Self {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for store in topology.list_nodes(NodeRole::Store) {
            zones.entry(&store.zone).or_default().push(store.id);
        }
        Self::divide_chunks(zones.into_values().collect(), chunks)
    }

    fn divide_chunks(zones: Vec<Vec<NodeId>>, chunks: &[Chunk]) -> Self {
        // Format 1 does not say where a chunk starts.
        let has_keys = chunks.iter().all(|chunk| chunk.first_key.is_some());
        let lane_count = zones.iter().map(Vec::len).max().filter(|_| has_keys).unwrap_or(1);
        let total_bytes: u64 = chunks.iter().map(|chunk| chunk.byte_count).sum();
        let (mut lanes, mut offset) = (vec![Vec::new(); lane_count], 0);
        for chunk in chunks {
            let index = (offset + chunk.byte_count / 2) / (total_bytes / lane_count as u64 + 1);
            lanes[index as usize].push(chunk.clone());
            offset += chunk.byte_count;
        }
        lanes.retain(|lane| !lane.is_empty());
        Self { zones, lanes }
    }

    /// Lists the chunks in the order of their writes: the first of each lane, then the second, and so on.
    pub fn list_chunks(&self) -> Vec<Chunk> {
        let max_length = self.lanes.iter().map(Vec::len).max().unwrap_or(0);
        let list_round = |index| self.lanes.iter().filter_map(move |lane: &Vec<_>| lane.get(index));
        (0..max_length).flat_map(list_round).cloned().collect()
    }

    /// A failure costs only time: the cluster then balances the written regions.
    pub async fn place_regions(&self, client: &Client) {
        if self.lanes.len() < 2 {
            return;
        }
        let apply_change = async |change| {
            let result =
                tokio::time::timeout(client.get_timeout(), client.apply_change(change)).await;
            matches!(result, Ok(Ok(_)))
        };
        let keys = Vec::from_iter(self.lanes.iter().filter_map(|lane| lane[0].first_key.clone()));
        for key in &keys[1..] {
            if !apply_change(ClusterChange::Split(key.clone())).await {
                return;
            }
        }
        let moves = keys.into_iter().enumerate().map(|(lane_index, key)| async move {
            for stores in &self.zones {
                let to = stores[lane_index % stores.len()];
                apply_change(ClusterChange::Move { key: key.clone(), from: None, to }).await;
            }
        });
        join_all(moves).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_chunk_is_listed_once_and_the_lanes_have_similar_sizes() {
        let list_numbers = |sizes: &[u64], has_keys: bool| {
            let chunks = Vec::from_iter((0..).zip(sizes).map(|(number, &byte_count)| Chunk {
                number: Some(number),
                generation: None,
                sha256: String::new(),
                file_bytes: 1,
                row_count: 1,
                byte_count,
                first_key: has_keys.then(|| vec![number as u8].into()),
                end_ts: None,
                has_partition_hashes: false,
            }));
            let lanes = Lanes::divide_chunks(vec![vec![NodeId(4)], vec![NodeId(5); 3]], &chunks);
            Vec::from_iter(lanes.list_chunks().into_iter().filter_map(|chunk| chunk.number))
        };
        assert_eq!(list_numbers(&[10, 10, 10, 30, 20, 10], true), [0, 3, 4, 1, 5, 2]);
        assert_eq!(list_numbers(&[10, 10, 10, 30], false), [0, 1, 2, 3]);
        assert_eq!(list_numbers(&[1], true), [0]);
        assert_eq!(list_numbers(&[], true), [0; 0]);
    }
}
