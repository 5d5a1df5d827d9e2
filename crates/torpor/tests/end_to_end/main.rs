//! Tests of the binary, the Rust client and the gRPC API against real local clusters.

mod backup_commands;
mod bad_input;
mod benchmark_commands;
mod bulk_commands;
mod bulk_support;
mod cluster_commands;
mod cluster_identity;
mod configuration;
mod deployment_page;
mod disaster_recovery;
mod feed_command;
mod feed_content;
mod feed_sizes;
mod grpc;
mod harness;
mod key_value_commands;
mod monitoring;
mod named_feeds;
mod node_commands;
mod placement_recovery;
mod region_commands;
mod rollback;
mod rust_client;
mod security;
mod upgrades;
mod verify_command;
