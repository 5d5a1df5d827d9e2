//! The settings in which the clones of one router differ.

use std::sync::Arc;
use std::time::Duration;

use torpor_flow::{MemoryCharge, measure_response};
use torpor_proto::read::ReadResponse;
use torpor_proto::request::ClientId;
use torpor_proto::{Error, MonotonicTime};

use super::Router;
use crate::Network;

#[derive(Clone, Default)]
pub(super) struct CallerSettings {
    pub client: ClientId,
    memory: Option<Arc<MemoryCharge>>,
    /// If set, overload fails no call, and a call has this long after each refusal.
    pub timeout_after_refusal: Option<Duration>,
}

impl<N: Network> Router<N> {
    /// Returns a clone whose calls wait for as long as a store answers `Overloaded`. They fail only
    /// if `timeout` passes without such an answer.
    pub fn with_overload_wait(&self, timeout: Duration) -> Self {
        let mut router = self.clone();
        router.caller.timeout_after_refusal = Some(timeout);
        router
    }

    /// Returns a clone whose requests count as those of `client`. The rows that it reads are added to
    /// `memory`, and a read gives `Overloaded` if they do not fit.
    pub fn with_client(&self, client: ClientId, memory: Option<Arc<MemoryCharge>>) -> Self {
        Self::from_parts(self.shared.clone(), CallerSettings { client, memory, ..self.caller })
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
