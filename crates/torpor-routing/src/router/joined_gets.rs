//! Lets concurrent fresh gets of one key share a request, so that a slower store gets fewer of them.
//!
//! A get that finds another in flight joins the key's *open batch*, which is sent when none is left. A
//! batch is closed before its first try. So each of its gets began before the request left, and the
//! reply reflects every write that was acknowledged before any of them began.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::{FxBuildHasher, FxHashMap};
use torpor_proto::read::Consistency;
use torpor_proto::{Error, Key, MonotonicTime};

use super::{GetResult, Router};
use crate::Network;
use crate::network::run_until;

const SHARD_COUNT: usize = 16;
/// Gets join only once their key has had a request in flight for this long. A faster store is not
/// saturated, and waiting would only lengthen its reads.
const MIN_BUSY_DURATION: Duration = Duration::from_millis(8);
/// A batch waits for twice the usual latency, within these limits, for each request in flight. Its
/// predecessor may be probing a failed store, or its reply may be lost.
const MIN_BATCH_WAIT: Duration = Duration::from_millis(4);
const MAX_BATCH_WAIT: Duration = Duration::from_millis(200);
/// The capacity that an empty shard keeps after a burst.
const RETAINED_KEY_COUNT: usize = 256;

/// Any of its gets polls it, so none depends on another's caller.
type BatchFuture = BoxFuture<'static, Result<GetResult, Error>>;

#[derive(Default)]
pub(super) struct JoinedGets([Mutex<Shard>; SHARD_COUNT]);

#[derive(Default)]
struct Shard {
    keys: FxHashMap<Key, KeyState>,
    /// Of the latest two batches. The shorter one is the usual latency.
    latencies: [Duration; 2],
}

struct KeyState {
    busy_since: MonotonicTime,
    /// The requests in flight and the open batch.
    registration_count: usize,
    last_batch_id: u64,
    open_batch: Option<OpenBatch>,
}

struct OpenBatch {
    future: WeakShared<BatchFuture>,
    deadline: MonotonicTime,
    /// Dropping it starts the batch.
    start_signal: Option<oneshot::Sender<()>>,
}

/// Counts a request in the `KeyState` of `key` until it is dropped.
struct Registration<'a> {
    table: &'a JoinedGets,
    key: &'a Key,
}

enum Role<'a> {
    /// Sends its own request at once.
    Sender(Option<Registration<'a>>),
    Member(Shared<BatchFuture>),
}

/// The `Registration` of a batch, which outlives the get that has opened it.
struct BatchRegistration<N> {
    router: Router<N>,
    key: Key,
    batch_id: u64,
}

impl JoinedGets {
    fn lock_shard(&self, key: &Key) -> MutexGuard<'_, Shard> {
        // The map itself uses the lowest and the highest bits of the hash.
        self.0[(FxBuildHasher.hash_one(key) >> 32) as usize % SHARD_COUNT].lock()
    }

    fn close_batch(&self, key: &Key, batch_id: u64) {
        let mut shard = self.lock_shard(key);
        let state = shard.keys.get_mut(key).expect("a registered key has a state");
        state.open_batch.take_if(|_| state.last_batch_id == batch_id);
    }

    fn unregister_request(&self, key: &Key) {
        let keys = &mut self.lock_shard(key).keys;
        let (key, mut state) = keys.remove_entry(key).expect("a registered key has a state");
        state.registration_count -= 1;
        if state.registration_count > 0 {
            if let (1, Some(batch)) = (state.registration_count, &mut state.open_batch) {
                batch.start_signal = None;
            }
            keys.insert(key, state);
        } else if keys.is_empty() {
            keys.shrink_to(RETAINED_KEY_COUNT);
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.table.unregister_request(self.key);
    }
}

impl<N> BatchRegistration<N> {
    fn close_batch(&self) {
        self.router.shared.joined_gets.close_batch(&self.key, self.batch_id);
    }
}

impl<N> Drop for BatchRegistration<N> {
    fn drop(&mut self) {
        self.close_batch();
        self.router.shared.joined_gets.unregister_request(&self.key);
    }
}

/// Is a fresh get of `key` at the nearest replica. It may share its request with other gets of `router`.
pub(super) async fn get_joined<N: Network>(
    router: &Router<N>,
    key: &Key,
    timeout: Duration,
) -> Result<GetResult, Error> {
    let now = router.get_network().now();
    let deadline = now + timeout;
    let (_registration, batch_error) = match choose_role(router, key, now, deadline) {
        Role::Sender(registration) => (registration, None),
        Role::Member(batch) => match batch.await {
            // The batch has the deadline of its first get.
            Err(Error::Unavailable(cause)) if router.get_network().now() < deadline => {
                (None, Some(cause))
            }
            result => return result,
        },
    };
    match (router.send_get(key, Consistency::Fresh, None, deadline).await, batch_error) {
        // The batch has had more time to find the cause.
        (Err(Error::Unavailable(_)), Some(cause)) => Err(Error::Unavailable(cause)),
        (result, _) => result,
    }
}

fn choose_role<'a, N: Network>(
    router: &'a Router<N>,
    key: &'a Key,
    now: MonotonicTime,
    deadline: MonotonicTime,
) -> Role<'a> {
    let table = &router.shared.joined_gets;
    let mut shard = table.lock_shard(key);
    let Shard { keys, latencies } = &mut *shard;
    let state = match keys.entry(key.clone()) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => {
            entry.insert(KeyState {
                busy_since: now,
                registration_count: 1,
                last_batch_id: 0,
                open_batch: None,
            });
            return Role::Sender(Some(Registration { table, key }));
        }
    };
    if now - state.busy_since < MIN_BUSY_DURATION {
        return Role::Sender(None);
    }
    if let Some(batch) = &state.open_batch {
        if deadline < batch.deadline {
            return Role::Sender(None);
        }
        if let Some(future) = batch.future.upgrade() {
            return Role::Member(future);
        }
    }
    let usual_latency = latencies[0].min(latencies[1]);
    let max_wait = MIN_BATCH_WAIT.max(2 * usual_latency) * state.registration_count as u32;
    state.registration_count += 1;
    state.last_batch_id += 1;
    let (router, key, batch_id) = (router.clone(), key.clone(), state.last_batch_id);
    let (start_signal, start) = oneshot::channel();
    let registration = BatchRegistration { router, key, batch_id };
    let future = send_batch(registration, start, max_wait, deadline).boxed().shared();
    state.open_batch = Some(OpenBatch {
        future: future.downgrade().expect("the batch has not been polled"),
        deadline,
        start_signal: Some(start_signal),
    });
    Role::Member(future)
}

async fn send_batch<N: Network>(
    registration: BatchRegistration<N>,
    start: oneshot::Receiver<()>,
    max_wait: Duration,
    deadline: MonotonicTime,
) -> Result<GetResult, Error> {
    let BatchRegistration { router, key, .. } = &registration;
    let (network, now) = (router.get_network(), router.get_network().now());
    run_until(network, now + max_wait.min(MAX_BATCH_WAIT).min((deadline - now) / 4), start).await;
    registration.close_batch();
    let send_time = network.now();
    let result = router.send_get(key, Consistency::Fresh, None, deadline).await;
    let latencies = &mut router.shared.joined_gets.lock_shard(key).latencies;
    *latencies = [latencies[1], network.now() - send_time];
    result
}
