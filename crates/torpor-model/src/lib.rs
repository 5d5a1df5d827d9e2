//! Exhaustive models of Torpor's protocols at small sizes, one in each module.
//!
//! A model shares no code with the product: it checks the design, and the simulator checks the code.
//! Each model can omit any one of its rules, and its tests require a counterexample for each omission.

pub mod election;
mod lineage;
pub mod member_replacement;
pub mod member_starts;
mod rules;
pub mod store_starts;
pub mod uncertified_stamps;
pub mod witness_sets;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

pub use rules::Rules;

/// Visits every state of `model`, or stops at the first violation of an `always` property.
pub fn explore_states<M>(model: M) -> impl Checker<M>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let builder = model.checker().threads(thread_count);
    builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}
