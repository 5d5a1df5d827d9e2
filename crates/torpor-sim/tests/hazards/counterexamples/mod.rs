//! The schedules in which one rule of the design is all that keeps a promise. Random seeds rarely reach
//! them. `make mutation-test` runs them without each rule.

mod changes;
mod elections;
mod feed;
mod leadership;
mod locks;
mod merges;
mod sessions;
mod storage;
mod timestamps;
mod transactions;
