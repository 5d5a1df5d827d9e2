//! One module for each subcommand.

pub mod cluster;
pub mod delete;
pub mod feed;
pub mod get;
pub mod init;
pub mod placement;
pub mod put;
pub mod region;
pub mod scan;
pub mod status;
pub mod store;
pub mod txn;
