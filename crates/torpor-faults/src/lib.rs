//! Tests Torpor's promises from outside, on real processes.
//!
//! - [`record`] runs clients and feed consumers against any cluster, and writes a [`history`].
//! - [`check`] verifies a history. It needs no cluster, and shares no logic with the product.
//! - [`suite`] does both on a local cluster, while it injects faults.

pub mod check;
mod frontier;
pub mod history;
pub mod record;
pub mod suite;
mod wait;
