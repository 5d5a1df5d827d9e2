//! Tests of `torpor placement`, `torpor store` and `torpor init` as real processes on loopback.

mod faults;
mod harness;
mod lifecycle;
