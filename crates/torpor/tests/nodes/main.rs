//! Tests of `torpor placement`, `torpor store` and `torpor init` as real processes on loopback.

mod copies;
mod connection_limits;
mod direct_stream;
mod disk_full;
mod faults;
mod harness;
mod lifecycle;
mod replacement;
