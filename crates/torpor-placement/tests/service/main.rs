//! Tests of three members on a simulated network, with simulated disks and clocks.

mod balancing;
mod checker;
mod cluster;
mod collection;
mod decisions;
mod directory;
mod disk_sizes;
mod failover;
mod frame_rates;
mod healing;
mod hot_regions;
mod many_consumers;
mod mock_stores;
mod operating;
mod random_faults;
mod relays;
mod replacement;
mod report_flood;
mod request_order;
mod reshaping;
mod slow_members;
mod stalled_moves;
mod status;
mod timestamps;
mod uncertified_entries;
mod upgrades;
