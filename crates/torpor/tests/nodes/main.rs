//! Tests of `torpor placement`, `torpor store` and `torpor init` as real processes on loopback.

mod connection_limits;
mod copies;
mod direct_stream;
mod disk_full;
mod faults;
mod harness;
mod lifecycle;
mod readiness;
mod replacement;
