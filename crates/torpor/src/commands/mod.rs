//! One module for each subcommand.

pub mod bench;
pub mod cluster;
pub mod delete;
pub mod demo;
pub mod feed;
pub mod get;
pub mod init;
pub mod placement;
pub mod put;
pub mod region;
pub mod scan;
mod scenario;
pub mod status;
pub mod store;
pub mod txn;
