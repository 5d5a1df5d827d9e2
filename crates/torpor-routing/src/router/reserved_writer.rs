//! Commits the writes of a bulk command to keys that change too often for a read set.
//!
//! A commit must replace no write that follows its caller's departure, and a leader cannot tell such a write
//! from one that only follows the sending of the commit. So the other writers have to wait for one round
//! trip: the caller reserves the keys, and the leader refuses the commit unless that reservation still holds.

use std::time::Duration;

use torpor_proto::limits::{MAX_RESERVATION_LIFETIME, RESERVATION_TIMEOUT};
use torpor_proto::read::ReserveRequest;
use torpor_proto::request::{GrantId, Response};
use torpor_proto::txn::{Mutation, Outcome};
use torpor_proto::{Error, Key, MonotonicTime, TxnId};

use super::{CommitRequest, Router};
use crate::Network;
use crate::expect_response;

/// A larger commit would be bulk work, which can wait long for its admission while the keys are reserved.
const MAX_GROUP_KEYS: usize = 64;
const MAX_GROUP_BYTES: usize = 16 << 10;
/// A full queue refuses its youngest reservation, and each try has a new identity.
const RESERVATION_AGE_MS: u64 = 60_000;
/// The tries that a group gets whatever the timeout. Five of them reach `MAX_RESERVATION_LIFETIME`.
const MIN_TRY_COUNT: usize = 10;

/// Writes a batch in groups of keys, one after another.
pub struct ReservedWriter<N> {
    router: Router<N>,
    timeout: Duration,
    lifetime: Duration,
    /// The tries since the last commit, and when they end.
    try_count: usize,
    deadline: MonotonicTime,
}

pub struct Reservation {
    /// The number of reserved keys, at least 1.
    pub key_count: usize,
    first_key: Key,
    owner: TxnId,
    grant: GrantId,
    grant_time: MonotonicTime,
}

impl<N: Network> ReservedWriter<N> {
    pub fn new(router: &Router<N>, timeout: Duration) -> Self {
        let (lifetime, deadline) = (RESERVATION_TIMEOUT, router.compute_deadline(timeout));
        Self { router: router.clone(), timeout, lifetime, try_count: 0, deadline }
    }

    /// Reserves the first keys of `mutations`, which are ascending and not empty. Gives `Conflict` once
    /// the tries since the last commit have exceeded the timeout.
    pub async fn reserve_group(&mut self, mutations: &[Mutation]) -> Result<Reservation, Error> {
        let (router, first_key, mut byte_count) = (&self.router, mutations[0].key().clone(), 0);
        let group = mutations.iter().take(MAX_GROUP_KEYS).take_while(|mutation| {
            byte_count += mutation.count_bytes();
            byte_count <= MAX_GROUP_BYTES || *mutation.key() == first_key
        });
        let keys = Vec::from_iter(group.map(Mutation::key).cloned());
        while self.try_count < MIN_TRY_COUNT || router.get_network().now() < self.deadline {
            self.try_count += 1;
            let mut owner = router.create_identity();
            owner.first_try_ms = owner.first_try_ms.saturating_sub(RESERVATION_AGE_MS);
            let request = ReserveRequest {
                owner,
                keys: keys[..].into(),
                holds_other_keys: false,
                needs_read: false,
                lifetime: self.lifetime,
            };
            let deadline = router.compute_deadline(self.timeout);
            match router.reserve_region(&first_key, request, deadline).await {
                Ok((keys, response)) => {
                    return Ok(Reservation {
                        key_count: keys.len(),
                        first_key,
                        owner: owner.id,
                        grant: expect_response!(response, Response::Reserved)?,
                        grant_time: router.get_network().now(),
                    });
                }
                Err(Error::Busy(_) | Error::Contended(_) | Error::Overloaded(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Err(Error::Conflict)
    }

    /// Commits `request`, which uses only reserved keys. Returns `None` if the reservation has ended.
    pub async fn commit_group(
        &mut self,
        reservation: Reservation,
        request: CommitRequest,
    ) -> Result<Option<Outcome>, Error> {
        let (router, timeout) =
            (self.router.with_required_reservation(reservation.grant), self.timeout);
        let request = CommitRequest { id: Some(reservation.owner), ..request };
        let txn = router.prepare_dated_txn(request, timeout).await?;
        let outcome = match router.commit_txn(&txn, timeout).await {
            Err(Error::Conflict | Error::Expired(_)) => None,
            // A resend after a lost reply finds no reservation either.
            Err(error @ Error::OutcomeUnknown(_)) => router
                .find_outcome(&txn, true, router.compute_deadline(timeout))
                .await
                .or(Err(error))?,
            result => Some(result?),
        };
        match outcome {
            // A caller that dies stalls the keys for the lifetime, so one slow try at most doubles it.
            None => {
                let round_trip = router.get_network().now() - reservation.grant_time;
                self.lifetime = (2 * round_trip.min(self.lifetime))
                    .clamp(RESERVATION_TIMEOUT, MAX_RESERVATION_LIFETIME);
            }
            Some(Outcome::Committed(_)) => self.reset_tries(),
            Some(_) => {}
        }
        Ok(outcome)
    }

    /// Ends `reservation`, whose keys need no commit.
    pub async fn release_group(&mut self, reservation: Reservation) {
        self.router.release_keys(reservation.owner, [&reservation.first_key].into_iter()).await;
        self.reset_tries();
    }

    fn reset_tries(&mut self) {
        (self.try_count, self.deadline) = (0, self.router.compute_deadline(self.timeout));
    }
}
