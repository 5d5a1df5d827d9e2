//! The schedules in which one rule of the design is all that keeps a promise. Random seeds rarely reach
//! them. `make mutation-test` shows that each fails without its rule.

mod changes;
mod leadership;
mod storage;
mod timestamps;
mod transactions;
