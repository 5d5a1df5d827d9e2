//! Limits the transactions of one client whose first read, which can reserve keys, waits at the stores.
//!
//! A key's queue at a store refuses whatever it cannot serve in 2 s. The others wait here, in order, for up to
//! the client's timeout, so that a thousand threads can update one key.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use torpor_client::{Error, Key};
use torpor_proto::error::abbreviate_key;

use crate::process::lock_mutex;

const MAX_READS_PER_KEY_LIST: usize = 32;

#[derive(Default)]
pub struct ReadGate(Mutex<HashMap<Vec<Key>, Arc<Queue>>>);

struct Queue {
    semaphore: Semaphore,
    /// When the stores last answered a read of these keys.
    answer_time: Mutex<Option<Instant>>,
}

/// The last one of `keys` removes their queue.
struct Waiter<'a> {
    gate: &'a ReadGate,
    keys: &'a [Key],
    queue: Arc<Queue>,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if Arc::strong_count(&self.queue) == 2 {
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
        let create_queue = || {
            let semaphore = Semaphore::new(MAX_READS_PER_KEY_LIST);
            Arc::new(Queue { semaphore, answer_time: Mutex::default() })
        };
        let queue = lock_mutex(&self.0).entry(keys.to_vec()).or_insert_with(create_queue).clone();
        let waiter = Waiter { gate: self, keys, queue };
        let Queue { semaphore, answer_time } = &*waiter.queue;
        let must_wait = semaphore.available_permits() == 0;
        let gated_read = async {
            let _permit = semaphore.acquire().await;
            read.await.inspect(|_| *lock_mutex(answer_time) = Some(Instant::now()))
        };
        if !must_wait {
            // The read's own timeout names the cause of its failure.
            return gated_read.await;
        }
        tokio::time::timeout(timeout, gated_read).await.unwrap_or_else(|_| {
            if lock_mutex(answer_time).is_some_and(|time| time.elapsed() <= timeout / 2) {
                return Err(Error::Contended(first_key.clone()));
            }
            Err(Error::Unavailable(format!(
                "the timeout expired while no store answered the reads of key \"{}\"; check \
                 `torpor status`",
                abbreviate_key(first_key)
            )))
        })
    }
}
