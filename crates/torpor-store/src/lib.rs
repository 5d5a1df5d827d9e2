//! The protocol logic of a store, free of I/O.

mod config;
pub mod engine;

pub use config::{StoreConfig, Tuning};
