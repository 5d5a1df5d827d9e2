//! Scenarios for a small cluster, and for a single witness.

mod cluster;
mod current_disk;
mod dissemination;
mod divergence;
mod old_disk;
mod quorums;
mod single_node;
