//! Credit: excess load waits in its client, where it costs the store nothing.
//!
//! A store's [`CreditIssuer`] measures how long requests wait before their work starts, and states a
//! [`Credit`] in every reply. The [`CallQueue`] of each connection holds back what exceeds it.
//! `journal/credit.md` has the measurements.

mod call_queue;
mod controller;
mod issuer;
mod tuning;

use std::time::Duration;

use torpor_proto::request::Request;

pub use self::call_queue::{Call, CallQueue, Rank, Release};
pub use self::issuer::{ConnectionMeter, CreditIssuer, WaitTotal, WorkerWaits};
pub use self::tuning::CreditTuning;
use crate::{Cost, WorkClass, classify_operation, estimate_coordination_cost};

const ROUTE_LOAD_COST: Cost = Cost::of_gets(1);

/// Each class has its own limit, so that stalled writes hold back no read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CreditClass {
    Read,
    Write,
    Bulk,
}

impl CreditClass {
    pub const COUNT: usize = 3;
}

/// The credit that one request uses until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditCharge {
    pub class: CreditClass,
    pub cost: Cost,
}

impl CreditCharge {
    /// Returns `None` for a request that needs no credit: one that ends earlier work, or detects a failure.
    #[inline]
    pub fn from_request(request: &Request) -> Option<Self> {
        let request = match request {
            Request::Forward { request, .. } => request,
            request => request,
        };
        let (class, cost) = match request {
            Request::Region(request) => classify_operation(&request.operation)?,
            Request::Coordinate(request) => {
                (WorkClass::Write, estimate_coordination_cost(&request.txn, 0))
            }
            Request::GetRoutes(_) => (WorkClass::Read, ROUTE_LOAD_COST),
            _ => return None,
        };
        let class = match class {
            _ if cost.is_bulk() => CreditClass::Bulk,
            WorkClass::Read | WorkClass::BulkRead => CreditClass::Read,
            WorkClass::Write | WorkClass::Lock | WorkClass::BulkWrite => CreditClass::Write,
        };
        Some(Self { class, cost })
    }
}

/// The total cost of some requests, by [`CreditClass`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ClassCosts([u64; CreditClass::COUNT]);

impl ClassCosts {
    pub fn from_requests<'a>(requests: impl IntoIterator<Item = &'a Request>) -> Self {
        let mut costs = Self::default();
        requests
            .into_iter()
            .filter_map(CreditCharge::from_request)
            .for_each(|it| costs.add_charge(it));
        costs
    }

    #[inline]
    pub fn add_charge(&mut self, charge: CreditCharge) {
        self.0[charge.class as usize] += charge.cost.0;
    }
}

/// What a store states in each of its replies. The default restricts nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credit {
    /// How long a request currently waits before its work starts.
    pub queue_delay: Duration,
    /// For how long at most a message waits for a reply to the previous one. Messages thus grow with
    /// the load, and their number does not.
    pub max_send_delay: Duration,
    /// The cost that one connection may have unanswered, by [`CreditClass`]. `None` means
    /// [`CreditTuning::max_limit`].
    pub limits: [Option<Cost>; CreditClass::COUNT],
}
