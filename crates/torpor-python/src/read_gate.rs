//! Limits the transactions of one client whose first read, which can reserve keys, waits at the stores.
//!
//! A key's queue at a store refuses whatever it cannot serve in 2 s. The others wait here, in order, for up to
//! the client's timeout, so that a thousand threads can update one key.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::Semaphore;
use torpor_client::{Error, Key};

use crate::process::lock_mutex;

const MAX_READS_PER_KEY_LIST: usize = 32;

#[derive(Default)]
pub struct ReadGate(Mutex<HashMap<Vec<Key>, Arc<Semaphore>>>);

/// The last one of `keys` removes their semaphore.
struct Waiter<'a> {
    gate: &'a ReadGate,
    keys: &'a [Key],
    semaphore: Arc<Semaphore>,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if Arc::strong_count(&self.semaphore) == 2 {
            lock_mutex(&self.gate.0).remove(self.keys);
        }
    }
}

impl ReadGate {
    /// Only the runtime's one worker calls this.
    pub async fn run_read<T>(
        &self,
        keys: &[Key],
        timeout: Duration,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let Some(first_key) = keys.first() else { return read.await };
        let create_semaphore = || Arc::new(Semaphore::new(MAX_READS_PER_KEY_LIST));
        let semaphore =
            lock_mutex(&self.0).entry(keys.to_vec()).or_insert_with(create_semaphore).clone();
        let waiter = Waiter { gate: self, keys, semaphore };
        let permit = tokio::time::timeout(timeout, waiter.semaphore.acquire()).await;
        let _permit = permit.map_err(|_| Error::Contended(first_key.clone()))?;
        read.await
    }
}
