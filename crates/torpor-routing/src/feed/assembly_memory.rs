//! The memory that a store's `Feed` call holds while it completes a transaction with large old values.

use std::sync::Arc;

use torpor_flow::{MemoryAccount, MemoryCharge};

use crate::{Network, Router};

#[derive(Default)]
pub(super) struct AssemblyMemory {
    /// `None` in a client, which has no limit.
    pub account: Option<Arc<MemoryAccount>>,
    is_requested: bool,
    charge: Option<MemoryCharge>,
}

impl AssemblyMemory {
    pub fn is_granted(&self) -> bool {
        self.account.is_none() || self.charge.is_some()
    }

    /// Returns the wait for `bytes`, unless it has already begun.
    pub fn request_charge<N: Network>(
        &mut self,
        bytes: usize,
        router: &Router<N>,
    ) -> Option<impl Future<Output = MemoryCharge> + use<N>> {
        let account = self.account.clone().filter(|_| !self.is_requested)?;
        self.is_requested = true;
        // So a wait implies that three quarters of the budget are in use, which closes hung connections.
        let (bytes, router) = (bytes.min(account.get_limit_bytes() / 2), router.clone());
        Some(async move {
            while account.check_capacity(bytes / 2).is_err() {
                router.wait_for_feed_retry().await;
            }
            account.create_charge(bytes)
        })
    }

    pub fn hold_charge(&mut self, charge: MemoryCharge) {
        self.charge = Some(charge);
    }

    pub fn release_charge(&mut self) {
        (self.is_requested, self.charge) = (false, None);
    }
}
