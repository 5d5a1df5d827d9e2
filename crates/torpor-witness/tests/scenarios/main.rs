//! Scenarios for a small cluster, and for a single witness.

mod certification;
mod cluster;
mod current_disk;
mod divergence;
mod large_zones;
mod old_disk;
mod quorums;
mod single_node;
mod witness_sets;
