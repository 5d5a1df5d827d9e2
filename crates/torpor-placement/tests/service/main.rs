//! Tests of three members on a simulated network, with simulated disks and clocks.

mod checker;
mod cluster;
mod decisions;
mod directory;
mod failover;
mod random_faults;
mod timestamps;
