//! An operator's requests: status, changes to the cluster, verification and disaster recovery.
//!
//! Like `torpor-routing`, it is async but free of I/O.

mod disaster;
mod operate;
mod operator_call;
mod overview;
mod problems;
mod traffic;
mod verify;

use torpor_routing::Router;

pub use self::disaster::{LostRegion, RecoveryReport};
pub use self::operate::ClusterChange;
pub use self::overview::{BlockingRegion, ClusterOverview, Contention};
pub use self::problems::{MAX_FEED_LAG_MS, Problem};
pub use self::traffic::{Traffic, collect_traffic};
pub use self::verify::{Divergence, DivergentKey, UncheckedReplica, VerifyOptions, VerifyReport};

/// Sends an operator's requests through a router.
pub struct AdminClient<'a, N> {
    router: &'a Router<N>,
}

impl<N> Clone for AdminClient<'_, N> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<N> Copy for AdminClient<'_, N> {}

impl<'a, N> AdminClient<'a, N> {
    pub fn new(router: &'a Router<N>) -> Self {
        Self { router }
    }
}
