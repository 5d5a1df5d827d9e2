//! One module for each subcommand.

pub mod backup;
pub mod bench;
pub mod cert;
pub mod change;
pub mod cluster;
pub mod completions;
pub mod delete;
pub mod demo;
pub mod export;
pub mod feed;
pub mod get;
pub mod import;
pub mod init;
mod named_feed;
pub mod node;
pub mod operation_scenario;
pub mod placement;
pub mod put;
pub mod recover;
pub mod region;
pub mod restore;
pub mod scan;
mod scenario;
pub mod settings;
pub mod status;
pub mod store;
pub mod txn;
