//! Scenarios in which similar systems have failed. Each script asserts that it has reached its
//! situation and its outcome, and then every checker judges its history.

mod blocking_pulls;
mod catch_up;
mod commit_outcomes;
mod counterexamples;
mod delayed_messages;
mod disasters;
mod distant_zones;
mod failover;
mod feed;
mod fixture;
mod hibernation;
mod impaired_links;
mod known_gaps;
mod large_transactions;
mod late_leaders;
mod listed_elections;
mod lock_waits;
mod log_only;
mod long_pulls;
mod malformed_snapshots;
mod member_elections;
mod missing_voters;
mod old_disks;
mod operator_commands;
mod overload;
mod reads;
mod reconnected_feed;
mod region_changes;
mod resolved_timestamps;
mod restarts;
mod routes;
mod slow_nodes;
mod timestamp_service;
mod unapplied_splits;
mod verification;
