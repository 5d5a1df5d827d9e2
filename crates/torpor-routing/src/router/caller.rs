//! The settings in which the clones of one router differ.

use std::sync::Arc;
use std::time::Duration;

use torpor_flow::{MemoryCharge, measure_response};
use torpor_proto::read::ReadResponse;
use torpor_proto::request::{ClientId, GrantId};
use torpor_proto::service_class::ServiceClass;
use torpor_proto::txn::Txn;
use torpor_proto::{Error, MonotonicTime, Timestamp};

use super::{Retry, Router};
use crate::Network;

/// Returns at once whether a remote caller answers within its usual round trip.
type LivenessCheck = Arc<dyn Fn() -> bool + Send + Sync>;
type TxnObserver = Arc<dyn Fn(&Txn) + Send + Sync>;

#[derive(Clone, Default)]
pub(super) struct CallerSettings {
    pub client: ClientId,
    /// `None` leaves each request its own.
    pub service_class: Option<ServiceClass>,
    memory: Option<Arc<MemoryCharge>>,
    /// A local caller needs none, since it drops the calls that it abandons.
    pub command_ts: Option<Timestamp>,
    pub reads_partition_hashes: bool,
    liveness_check: Option<LivenessCheck>,
    pub required_grant: Option<GrantId>,
    /// If set, overload fails no call, and a call has this long after each refusal.
    pub timeout_after_refusal: Option<Duration>,
    pub txn_observer: Option<TxnObserver>,
}

impl CallerSettings {
    /// Returns whether an overload can end the operation of `retry` before its deadline.
    pub fn is_refusable(&self, retry: &Retry) -> bool {
        retry.get_policy().is_refusable && self.timeout_after_refusal.is_none()
    }
}

impl<N: Network> Router<N> {
    /// Returns a clone whose calls wait for credit for as long as a store is overloaded. They fail
    /// only if `timeout` passes without a sign of that.
    pub fn with_overload_wait(&self, timeout: Duration) -> Self {
        let mut router = self.clone();
        router.caller.timeout_after_refusal = Some(timeout);
        router
    }

    /// Returns a clone whose [`Self::commit`] passes each transaction to `observer` before it sends it. After
    /// `OutcomeUnknown` or a dropped call, the caller can resend the last one.
    pub fn with_txn_observer(&self, observer: impl Fn(&Txn) + Send + Sync + 'static) -> Self {
        let mut router = self.clone();
        router.caller.txn_observer = Some(Arc::new(observer));
        router
    }

    /// Returns a clone whose requests count as those of `client`. The rows that it reads are added to
    /// `memory`, and a read gives `Overloaded` if they do not fit.
    pub fn with_client(
        &self,
        client: ClientId,
        service_class: ServiceClass,
        memory: Option<Arc<MemoryCharge>>,
    ) -> Self {
        Self::from_parts(
            self.shared.clone(),
            CallerSettings {
                client,
                service_class: Some(service_class),
                memory,
                ..self.caller.clone()
            },
        )
    }

    /// Returns a clone whose commits give `Conflict` unless their reservation still holds.
    pub(super) fn with_required_reservation(&self, grant: GrantId) -> Self {
        let mut router = self.clone();
        router.caller.required_grant = Some(grant);
        router
    }

    /// Returns a clone that runs the operator's command of a remote caller, who issued it at
    /// `request_ts`. The clone never replaces that timestamp, since the caller may have given up.
    pub fn with_command_ts(&self, request_ts: Timestamp) -> Self {
        let mut router = self.clone();
        router.caller.command_ts = Some(request_ts);
        router
    }

    /// Returns the timestamp that [`Self::with_command_ts`] has set.
    pub fn get_command_ts(&self) -> Option<Timestamp> {
        self.caller.command_ts
    }

    /// Returns a router whose scans, which must be forward, are
    /// [`ScanWithPartitionHashes`](torpor_proto::read::ReadTarget::ScanWithPartitionHashes).
    pub fn with_partition_hashes(&self) -> Self {
        let mut router = self.clone();
        router.caller.reads_partition_hashes = true;
        router
    }

    pub fn set_liveness_check(&mut self, check: LivenessCheck) {
        self.caller.liveness_check = Some(check);
    }

    /// Each call starts the round trip by which a later one judges. It proves nothing, so it only decides
    /// for how long keys are held.
    pub(super) fn check_caller_liveness(&self) -> bool {
        self.caller.liveness_check.as_ref().is_none_or(|check| check())
    }

    /// Returns the deadline of a call that a store has just answered.
    pub(super) fn extend_deadline(&self, deadline: MonotonicTime) -> MonotonicTime {
        let timeout = self.caller.timeout_after_refusal;
        timeout.map_or(deadline, |timeout| deadline.max(self.compute_deadline(timeout)))
    }

    pub(super) fn reserve_response_bytes(&self, bytes: usize) -> Result<(), Error> {
        self.caller.memory.as_ref().map_or(Ok(()), |memory| memory.try_reserve_bytes(bytes))
    }

    pub(super) fn raise_charge(&self, total_bytes: usize) -> Result<(), Error> {
        self.caller.memory.as_ref().map_or(Ok(()), |memory| memory.try_raise_bytes(total_bytes))
    }

    pub(super) fn charge_response(&self, response: &ReadResponse) -> Result<(), Error> {
        let Some(memory) = &self.caller.memory else { return Ok(()) };
        measure_response(response).map_or(Ok(()), |bytes| memory.try_add_bytes(bytes))
    }
}
