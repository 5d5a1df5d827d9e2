//! Runs a transaction until it commits: optimistically at first, and in turn after a conflict.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use torpor_proto::txn::TxnIdentity;
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, Timestamp};

use super::Transaction;
use crate::router::{MAX_RESERVED_KEYS, ReservationGuard, Retry};
use crate::{MultiGetResult, Network, Router};

/// By then the reservation has long expired, and its identity would only shorten the retry window.
const MAX_IDENTITY_AGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Reservation {
    /// What the first read reserves. It adds those of its own keys that are known to be contended.
    keys: BTreeSet<Key>,
    /// Set once the keys are reserved, with the time at which they were granted.
    owner: Option<(TxnIdentity, MonotonicTime)>,
    /// The key that had too many waiters. That fails the transaction only if it writes the key.
    refused_key: Option<Key>,
    /// Of a refused reservation, until one is granted. The commit's identity does not use it, so its
    /// retry window stays whole.
    refused_first_try_ms: Option<u64>,
    /// Set with `owner`, until the runner has ended the reservation.
    guard: Option<ReservationGuard>,
}

impl<N: Network> Router<N> {
    /// Runs `body` in a transaction and commits it, starting over after each conflict. Returns the
    /// output of the run that committed, and its timestamp. An error from `body` aborts.
    pub async fn run_transaction<T, E: From<Error>>(
        &self,
        timeout: Duration,
        origin: Bytes,
        mut body: impl AsyncFnMut(&mut Transaction<N>) -> Result<T, E>,
    ) -> Result<(T, Timestamp), E> {
        let mut retry = Retry::new(self.compute_deadline(timeout));
        let (mut keys, mut is_rerun) = (BTreeSet::new(), false);
        loop {
            let refused_first_try_ms = self.take_refused_first_try_ms();
            let reservation =
                Some(Reservation { keys, refused_first_try_ms, ..Reservation::default() });
            let (deadline, origin) = (retry.deadline, origin.clone());
            let mut transaction =
                Transaction { deadline, origin, reservation, ..self.begin(timeout) };
            let result = match body(&mut transaction).await {
                Ok(output) if !transaction.replaced_adds.is_empty() => {
                    let result = Box::pin(transaction.check_replaced_adds()).await;
                    result.map(|()| output).map_err(E::from)
                }
                result => result,
            };
            if let Some(Reservation { refused_first_try_ms: Some(first_try_ms), .. }) =
                transaction.reservation
            {
                self.record_refused_reservation(first_try_ms);
            }
            let output = match result {
                Ok(output) => output,
                Err(error) => {
                    transaction.release_keys(|_| true).await;
                    transaction.disarm_guard();
                    return Err(error);
                }
            };
            let result = transaction.commit_reserved().await;
            transaction.disarm_guard();
            match result {
                Err(Error::Conflict) => keys = transaction.choose_keys_to_reserve(is_rerun),
                result => return Ok((output, result?)),
            }
            // The first rerun waits in the keys' queues. If that has not helped, the cause is a scan.
            let needs_backoff = std::mem::replace(&mut is_rerun, true) || keys.is_empty();
            if needs_backoff && self.back_off(&mut retry).await.is_err() {
                return Err(Error::Conflict.into());
            }
        }
    }
}

impl<N: Network> Transaction<N> {
    /// In the transaction's first read, returns the snapshot of `keys` if anything was reserved.
    pub(super) async fn reserve_contended_keys(
        &mut self,
        keys: &[Key],
    ) -> Result<Option<MultiGetResult>, Error> {
        let (router, timeout) = (&self.router, self.get_timeout());
        let (Some(reservation), None) = (&mut self.reservation, self.read_ts) else {
            return Ok(None);
        };
        let now = router.get_network().now();
        let contended_keys =
            keys.iter().filter(|key| router.get_contended_keys().contains(key, now));
        reservation
            .keys
            .extend(contended_keys.take(MAX_RESERVED_KEYS - reservation.keys.len()).cloned());
        if reservation.keys.is_empty() {
            return Ok(None);
        }
        let owner = router.create_identity();
        let first_try_ms = reservation.refused_first_try_ms.take().unwrap_or(owner.first_try_ms);
        let aged_owner = TxnIdentity { first_try_ms, ..owner };
        match Box::pin(router.reserve_and_get(aged_owner, &reservation.keys, keys, timeout)).await {
            Err(Error::Contended(key)) => {
                reservation.refused_first_try_ms = Some(first_try_ms);
                reservation.refused_key = Some(key);
                Ok(None)
            }
            result => {
                reservation.owner = Some((owner, router.get_network().now()));
                reservation.guard = Some(router.guard_reservation(owner.id, &reservation.keys));
                result.map(Some)
            }
        }
    }

    async fn commit_reserved(&self) -> Result<Timestamp, Error> {
        let reservation = self.reservation.as_ref().expect("the runner has set it");
        let (now, contended_keys) =
            (self.router.get_network().now(), self.router.get_contended_keys());
        if let Some(key) =
            reservation.refused_key.as_ref().filter(|it| self.writes.contains_key(*it))
        {
            contended_keys.insert(key, now);
            return Err(Error::Contended(key.clone()));
        }
        let owner = reservation.owner.filter(|(_, time)| now - *time <= MAX_IDENTITY_AGE);
        let mut result = self.send_commit(owner.map(|(identity, _)| identity)).await;
        if let (Err(Error::Expired(_)), Some(_)) = (&result, owner) {
            self.release_keys(|_| true).await;
            result = Box::pin(self.send_commit(None)).await;
        }
        // Readers of a key should not take turns, so they make the router forget it.
        let unwritten_keys = reservation.keys.iter().filter(|key| !self.writes.contains_key(*key));
        unwritten_keys.for_each(|key| contended_keys.remove(key));
        // A validated commit ends its identity's reservation in each region that it reads or writes.
        let is_validated = matches!(result, Ok(_) | Err(Error::Conflict))
            && owner.is_some()
            && !self.writes.is_empty();
        let is_used = |key: &Key| {
            self.writes.contains_key(key) || self.read_spans.iter().any(|it| it.contains(key))
        };
        self.release_keys(|key| !is_validated || !is_used(key)).await;
        result
    }

    fn disarm_guard(&mut self) {
        if let Some(guard) = self.reservation.as_mut().and_then(|it| it.guard.take()) {
            guard.disarm();
        }
    }

    async fn release_keys(&self, is_selected: impl Fn(&Key) -> bool) {
        if let Some(Reservation { keys, owner: Some((owner, _)), .. }) = &self.reservation {
            let keys = Vec::from_iter(keys.iter().filter(|key| is_selected(key)));
            Box::pin(self.router.release_keys(owner.id, keys.into_iter())).await;
        }
    }

    /// Returns the keys that were read and written. After a second conflict, or without such keys, it
    /// adds the other keys that were read.
    fn choose_keys_to_reserve(&self, is_rerun: bool) -> BTreeSet<Key> {
        let read_keys = self.read_spans.iter().filter_map(KeyRange::as_single_key).cloned();
        let (mut keys, other_keys): (Vec<_>, _) =
            read_keys.partition(|key| self.writes.contains_key(key));
        keys.truncate(MAX_RESERVED_KEYS);
        let now = self.router.get_network().now();
        keys.iter().for_each(|key| self.router.get_contended_keys().insert(key, now));
        if is_rerun || keys.is_empty() {
            keys.extend(other_keys);
        }
        keys.into_iter().take(MAX_RESERVED_KEYS).collect()
    }
}
