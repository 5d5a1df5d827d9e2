//! One module for each subcommand.

pub mod init;
pub mod placement;
pub mod store;
