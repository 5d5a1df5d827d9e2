//! Decides which transaction may use the keys of one region next.
//!
//! A transaction has at most one *entry*: it holds its keys, or is next for all of them. Only entries
//! are indexed, and a key has few that write it. Any other request is parked in one key's queue or
//! behind one entry, where it blocks nothing and costs nothing. It is examined at most three times.
//!
//! - A request that holds no key, in any region, waits in the order of arrival. A full queue refuses
//!   its youngest reservation, so a client that keeps its age across refusals gets a turn.
//! - A request that holds keys waits only for younger transactions, and is otherwise refused
//!   (wait-die). So no wait forms a cycle, and a hot key's queue holds up no other key.
//! - A request that will hold nothing, such as a one-region commit, runs at the next release.

mod index;
mod queue;
mod request;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;

use torpor_proto::limits::RESERVATION_TIMEOUT;
use torpor_proto::request::{ClientId, GrantId};
use torpor_proto::txn::{AttemptId, TxnIdentity};
use torpor_proto::{Key, MonotonicTime, TxnId};

use self::index::FootprintIndex;
use self::queue::KeyQueue;
pub(crate) use self::request::{Footprint, Hold, Refusal, Request};

struct Entry<T> {
    owner: TxnIdentity,
    footprint: Footprint,
    hold: Hold,
    reserving_client: Option<ClientId>,
    lifetime: Duration,
    /// When the reservation that this entry has taken over ends. Repeating it does not extend it.
    inherited_expiry: Option<MonotonicTime>,
    state: State<T>,
    /// The entries that wait for this one.
    successors: SmallVec<[TxnId; 1]>,
    /// The requests that run when this entry is released.
    parked: Vec<Request<T>>,
}

enum State<T> {
    Waiting(Box<Wait<T>>),
    Reserved {
        expiry: MonotonicTime,
    },
    /// The lock may be appended to the log.
    Granted,
    Logged,
}

struct Wait<T> {
    /// Not empty. Each with a key that it conflicts on.
    predecessors: Conflicts,
    /// The oldest of the owner and of everything that it waits for, directly or not. Only a still
    /// older request may wait behind this entry while it holds keys, which rules out a cycle.
    oldest_owner: TxnIdentity,
    /// The entry held a reservation before this request, and keeps those keys.
    was_reserved: bool,
    holds_keys: bool,
    deadline: MonotonicTime,
    payload: T,
}

type Conflicts = SmallVec<[(TxnId, Key); 2]>;

impl<T> Entry<T> {
    fn get_oldest_owner(&self) -> TxnIdentity {
        match &self.state {
            State::Waiting(wait) => wait.oldest_owner,
            _ => self.owner,
        }
    }

    fn is_holder(&self) -> bool {
        !matches!(&self.state, State::Waiting(wait) if !wait.was_reserved)
    }
}

pub(crate) struct LockTable<T> {
    entries: BTreeMap<TxnId, Entry<T>>,
    index: FootprintIndex,
    /// A key has a queue only while an entry writes it.
    queues: BTreeMap<Key, KeyQueue<T>>,
    answers: VecDeque<(T, Result<(), Refusal>)>,
}

impl<T> Default for LockTable<T> {
    fn default() -> Self {
        let (entries, index, queues, answers) = Default::default();
        Self { entries, index, queues, answers }
    }
}

impl<T> LockTable<T> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn count_queued_requests(&self) -> usize {
        self.queues.values().map(KeyQueue::count_requests).sum()
    }

    /// Counts the entries that share `key` for adds.
    pub fn count_adders(&self, key: &Key) -> usize {
        self.index.count_adders(key)
    }

    /// Returns whether a request waits for the entry of `owner`, or for one of its keys.
    pub fn has_waiters(&self, owner: TxnId) -> bool {
        self.entries.get(&owner).is_some_and(|entry| {
            !entry.parked.is_empty()
                || !entry.successors.is_empty()
                || entry.footprint.keys.iter().any(|(key, _)| self.queues.contains_key(key))
        })
    }

    /// Returns the next answer. Every submitted request gets one, in the order of the grants.
    pub fn poll_answer(&mut self) -> Option<(T, Result<(), Refusal>)> {
        self.answers.pop_front()
    }

    /// Returns a key that another transaction uses, if `request` meets one.
    pub fn submit(&mut self, request: Request<T>, now: MonotonicTime) -> Option<Key> {
        let mut conflicts = self.list_conflicts(request.owner.id, &request.footprint);
        let contended_key = conflicts.first().map(|(_, key)| key.clone());
        let own_entry = self.entries.get(&request.owner.id);
        let is_reserved =
            own_entry.is_some_and(|entry| matches!(entry.state, State::Reserved { .. }));
        if own_entry.is_some() && !is_reserved {
            self.wait_for_other_try(request);
            return None;
        }
        if request.hold == Hold::Nothing {
            conflicts.retain(|(id, _)| self.entries[id].is_holder());
        }
        if !is_reserved && !request.holds_other_keys {
            match conflicts.first() {
                Some((_, key)) if request.deadline <= now => {
                    self.answers.push_back((request.payload, Err(Refusal::Contended(key.clone()))))
                }
                Some((holder, _)) if request.hold == Hold::Nothing => {
                    self.get_entry(*holder).parked.push(request)
                }
                _ => self.enqueue(request, conflicts, now),
            }
        } else if self.has_older_conflict(request.owner, &conflicts) {
            self.remove_entry(request.owner.id, now);
            match request.holds_other_keys {
                true => self.answers.push_back((request.payload, Err(Refusal::Busy))),
                false => _ = self.submit(request, now),
            }
        } else {
            self.insert_entry(request, conflicts, now);
        }
        contended_key
    }

    /// Adds a lock that is in the log already.
    pub fn insert_logged_lock(
        &mut self,
        owner: TxnIdentity,
        attempt: AttemptId,
        footprint: Footprint,
    ) {
        self.index.insert(owner.id, &footprint);
        let (hold, state, (successors, parked)) =
            (Hold::Lock(attempt), State::Logged, Default::default());
        let entry = Entry {
            owner,
            footprint,
            hold,
            reserving_client: None,
            lifetime: Duration::ZERO,
            inherited_expiry: None,
            state,
            successors,
            parked,
        };
        let previous = self.entries.insert(owner.id, entry);
        assert!(previous.is_none(), "transaction {} has two locks in one region", owner.id);
    }

    /// Returns whether the lock of `attempt` is granted, and neither logged nor released since.
    pub fn is_granted(&self, owner: TxnId, attempt: AttemptId) -> bool {
        self.entries
            .get(&owner)
            .is_some_and(|it| it.hold == Hold::Lock(attempt) && matches!(it.state, State::Granted))
    }

    /// The expiry identifies a reservation: repeating it keeps that, and a later one has another.
    pub fn find_grant(&self, owner: TxnId) -> Option<GrantId> {
        let State::Reserved { expiry } = self.entries.get(&owner)?.state else { return None };
        Some(GrantId(expiry.0))
    }

    /// Returns whether a coordinator's attempt of `owner` has an entry.
    pub fn is_held_by_attempt(&self, owner: TxnId) -> bool {
        self.entries.get(&owner).is_some_and(|entry| entry.reserving_client.is_none())
    }

    /// Counts the requests that wait where one for `footprint` would.
    pub fn count_waiters(&self, owner: TxnId, footprint: &Footprint) -> usize {
        let count = |(id, key): &(TxnId, Key)| {
            self.entries[id].parked.len() + self.queues.get(key).map_or(0, KeyQueue::count_requests)
        };
        self.list_conflicts(owner, footprint).iter().map(count).sum()
    }

    /// Lists the parked requests that use a key which one for `footprint` would wait for, the latest first.
    pub fn list_key_waiters(
        &self,
        owner: TxnId,
        footprint: &Footprint,
    ) -> impl Iterator<Item = &Request<T>> {
        self.list_conflicts(owner, footprint).into_iter().flat_map(|(id, key)| {
            self.entries[&id].parked.iter().rev().filter(move |it| it.footprint.covers_key(&key))
        })
    }

    pub fn mark_logged(&mut self, owner: TxnId) {
        self.get_entry(owner).state = State::Logged;
    }

    /// Returns whether a lock in the log conflicts with `footprint`. Two tries of one transaction
    /// always conflict, because both would write its retry record.
    pub fn has_logged_conflict(&self, owner: TxnId, footprint: &Footprint) -> bool {
        let is_logged =
            |id| self.entries.get(&id).is_some_and(|it| matches!(it.state, State::Logged));
        is_logged(owner)
            || self.index.list_conflicts(footprint, |id, _| is_logged(id)).next().is_some()
    }

    /// Ends the entry of `owner` if it is for `hold`, also if it still waits.
    pub fn release(&mut self, owner: TxnId, hold: Hold, now: MonotonicTime) {
        if self.entries.get(&owner).is_some_and(|entry| entry.hold == hold) {
            self.remove_entry(owner, now);
        }
    }

    /// Ends the reservation of `owner`, or removes it from its key's queue.
    pub fn withdraw_reservation(&mut self, owner: TxnId, now: MonotonicTime) {
        if self.entries.contains_key(&owner) {
            return self.release(owner, Hold::Reservation, now);
        }
        for queue in self.queues.values_mut() {
            let requests =
                queue.take_requests(|it| it.owner.id == owner && it.hold == Hold::Reservation);
            self.answers.extend(requests.into_iter().map(|it| (it.payload, Err(Refusal::Busy))));
        }
    }

    pub fn find_first_expiry(&self) -> Option<MonotonicTime> {
        let expiries = self.entries.values().filter_map(|entry| match entry.state {
            State::Reserved { expiry } => Some(expiry),
            _ => None,
        });
        expiries.min()
    }

    /// Ends the waits and the reservations whose time has passed. Of a queue it examines the head.
    pub fn expire(&mut self, now: MonotonicTime) {
        let parked = self.entries.values_mut().map(|entry| &mut entry.parked);
        let expired = parked.flat_map(|it| it.extract_if(.., |request| request.deadline <= now));
        for request in Vec::from_iter(expired) {
            // Without a conflict it has waited for another try of its transaction, which may commit.
            let conflict = self.list_conflicts(request.owner.id, &request.footprint).pop();
            let conflict = conflict.filter(|_| !self.entries.contains_key(&request.owner.id));
            let refusal = conflict.map_or(Refusal::Busy, |(_, key)| Refusal::Contended(key));
            self.answers.push_back((request.payload, Err(refusal)));
        }
        self.queues.retain(|key, queue| {
            while let Some(request) = queue.pop_expired_head(now) {
                self.answers.push_back((request.payload, Err(Refusal::Contended(key.clone()))));
            }
            queue.count_requests() > 0
        });
        let is_expired = |entry: &Entry<T>| match &entry.state {
            State::Waiting(wait) => wait.deadline <= now,
            State::Reserved { expiry } => *expiry <= now,
            State::Granted | State::Logged => false,
        };
        let expired = self.entries.values().filter(|entry| is_expired(entry));
        for id in Vec::from_iter(expired.map(|entry| entry.owner.id)) {
            // An earlier removal may have granted it.
            if self.entries.get(&id).is_some_and(is_expired) {
                self.restart_reservations_of_client(id);
                self.remove_entry(id, now);
            }
        }
    }

    /// The client of an expired reservation may have died, and each of its queued reservations would
    /// then hold the keys for `RESERVATION_TIMEOUT`. A live client sends them again.
    fn restart_reservations_of_client(&mut self, expired_id: TxnId) {
        let entry = &self.entries[&expired_id];
        let (State::Reserved { .. }, Some(client)) = (&entry.state, entry.reserving_client) else {
            return;
        };
        for (key, _) in &entry.footprint.keys {
            if let Some(queue) = self.queues.get_mut(key) {
                let requests =
                    queue.take_requests(|it| it.reserving_client == Some(client)).into_iter();
                self.answers.extend(requests.map(|it| (it.payload, Err(Refusal::Busy))));
            }
        }
    }

    /// Returns every unanswered request, and keeps only the logged locks.
    pub fn take_unlogged(&mut self) -> Vec<T> {
        let queued =
            std::mem::take(&mut self.queues).into_values().flat_map(KeyQueue::into_requests);
        let mut payloads = Vec::from_iter(queued.map(|request| request.payload));
        for (id, mut entry) in std::mem::take(&mut self.entries) {
            payloads.extend(entry.parked.drain(..).map(|request| request.payload));
            entry.successors.clear();
            if matches!(entry.state, State::Logged) {
                self.entries.insert(id, entry);
                continue;
            }
            self.index.remove(id, &entry.footprint);
            if let State::Waiting(wait) = entry.state {
                payloads.push(wait.payload);
            }
        }
        payloads
    }

    fn get_entry(&mut self, id: TxnId) -> &mut Entry<T> {
        self.entries.get_mut(&id).unwrap_or_else(|| panic!("transaction {id} has no entry"))
    }

    /// Omits the entries that wait for a key that `owner` has reserved.
    fn list_conflicts(&self, owner: TxnId, footprint: &Footprint) -> Conflicts {
        let reservation = self.entries.get(&owner);
        let conflicts = self.index.list_conflicts(footprint, |id, key| {
            id != owner
                && !reservation
                    .is_some_and(|it| it.successors.contains(&id) && it.footprint.covers_key(key))
        });
        let mut conflicts = SmallVec::<[_; 2]>::from_iter(conflicts);
        conflicts.sort_by_key(|(id, _)| *id);
        conflicts.dedup_by_key(|(id, _)| *id);
        conflicts.into_iter().map(|(id, key)| (id, key.clone())).collect()
    }

    /// The head of a key's queue counts too, or requests that hold keys could pass it for good.
    fn has_older_conflict(&self, owner: TxnIdentity, conflicts: &Conflicts) -> bool {
        conflicts.iter().any(|(id, key)| {
            let head = self.queues.get(key).and_then(KeyQueue::get_head);
            self.entries[id].get_oldest_owner() <= owner
                || head.is_some_and(|head| head.owner < owner)
        })
    }

    fn wait_for_other_try(&mut self, request: Request<T>) {
        match request.holds_other_keys {
            true => self.answers.push_back((request.payload, Err(Refusal::Busy))),
            false => self.get_entry(request.owner.id).parked.push(request),
        }
    }

    /// Adds a request that holds no key to the longest queue among its `conflicts`, if it has any.
    fn enqueue(&mut self, request: Request<T>, conflicts: Conflicts, now: MonotonicTime) {
        let count_waiters = |key: &&Key| self.queues.get(*key).map_or(0, KeyQueue::count_requests);
        let Some(key) = conflicts.iter().map(|(_, key)| key).max_by_key(count_waiters) else {
            return self.insert_entry(request, conflicts, now);
        };
        let queue = self.queues.entry(key.clone()).or_insert_with(|| KeyQueue::new(now));
        if let Some(refused) = queue.admit_request(request, now) {
            self.answers.push_back((refused.payload, Err(Refusal::Contended(key.clone()))));
        }
        self.advance_queue(key, now);
    }

    /// Turns the head of the queue into an entry until one writes `key`.
    fn advance_queue(&mut self, key: &Key, now: MonotonicTime) {
        while let Some(queue) = self.queues.get_mut(key)
            && !self.index.has_writer(key)
        {
            match queue.pop_head(now) {
                None => _ = self.queues.remove(key),
                Some(head) if head.deadline <= now => {
                    self.answers.push_back((head.payload, Err(Refusal::Contended(key.clone()))));
                }
                Some(head) if self.entries.contains_key(&head.owner.id) => {
                    self.wait_for_other_try(head)
                }
                Some(head) => {
                    let conflicts = self.list_conflicts(head.owner.id, &head.footprint);
                    self.insert_entry(head, conflicts, now);
                }
            }
        }
    }

    /// Makes `request` next for its keys after `predecessors`. It takes over its owner's reservation.
    fn insert_entry(&mut self, request: Request<T>, predecessors: Conflicts, now: MonotonicTime) {
        let Request {
            owner,
            mut footprint,
            hold,
            holds_other_keys,
            reserving_client,
            lifetime,
            mut deadline,
            payload,
        } = request;
        let reservation = self.entries.remove(&owner.id);
        let was_reserved = reservation.is_some();
        let inherited_expiry = match reservation.as_ref().map(|entry| &entry.state) {
            Some(State::Reserved { expiry }) if reserving_client.is_some() => Some(*expiry),
            _ => None,
        };
        if hold == Hold::Nothing && predecessors.is_empty() && !was_reserved {
            return self.answers.push_back((payload, Ok(())));
        }
        let (mut successors, mut parked) = Default::default();
        if let Some(reservation) = reservation {
            self.index.remove(owner.id, &reservation.footprint);
            footprint.add_keys(reservation.footprint.keys);
            (successors, parked) = (reservation.successors, reservation.parked);
        }
        let mut oldest_owner = owner;
        for (id, _) in &predecessors {
            let predecessor = self.get_entry(*id);
            predecessor.successors.push(owner.id);
            oldest_owner = oldest_owner.min(predecessor.get_oldest_owner());
        }
        let (holds_keys, is_free) = (holds_other_keys || was_reserved, predecessors.is_empty());
        if holds_keys {
            deadline = deadline.min(inherited_expiry.unwrap_or(now + RESERVATION_TIMEOUT));
        }
        let wait = Wait { predecessors, oldest_owner, was_reserved, holds_keys, deadline, payload };
        self.index.insert(owner.id, &footprint);
        let state = State::Waiting(Box::new(wait));
        let entry = Entry {
            owner,
            footprint,
            hold,
            reserving_client,
            lifetime,
            inherited_expiry,
            state,
            successors,
            parked,
        };
        self.entries.insert(owner.id, entry);
        if is_free && self.grant_entry(owner.id, now) == Hold::Nothing {
            self.remove_entry(owner.id, now);
        }
    }

    /// The caller removes an entry that is to hold nothing.
    fn grant_entry(&mut self, id: TxnId, now: MonotonicTime) -> Hold {
        let entry = self.get_entry(id);
        let (hold, state) = match entry.hold {
            Hold::Reservation => {
                let expiry = entry.inherited_expiry.unwrap_or(now + entry.lifetime);
                (entry.hold, State::Reserved { expiry })
            }
            hold => (hold, State::Granted),
        };
        let State::Waiting(wait) = std::mem::replace(&mut entry.state, state) else {
            unreachable!("transaction {id} is granted twice")
        };
        self.answers.push_back((wait.payload, Ok(())));
        hold
    }

    /// Runs the parked requests, then the successors, then the queues.
    fn remove_entry(&mut self, id: TxnId, now: MonotonicTime) {
        let mut removed_ids = SmallVec::<[TxnId; 2]>::from_iter([id]);
        let (mut blocked, mut freed_keys) = (Vec::new(), Footprint::default().keys);
        while let Some(id) = removed_ids.pop() {
            let Some(entry) = self.entries.remove(&id) else { continue };
            self.index.remove(id, &entry.footprint);
            freed_keys.extend(entry.footprint.keys);
            if let State::Waiting(wait) = entry.state {
                self.refuse_wait(id, *wait);
            }
            for request in entry.parked {
                let mut conflicts = self.index.list_conflicts(&request.footprint, |_, _| true);
                let is_free = conflicts.all(|(id, _)| !self.entries[&id].is_holder());
                drop(conflicts);
                match is_free && request.hold == Hold::Nothing {
                    true => self.answers.push_back((request.payload, Ok(()))),
                    false => blocked.push(request),
                }
            }
            for successor in entry.successors {
                let State::Waiting(wait) = &mut self.get_entry(successor).state else {
                    unreachable!("successor {successor} of transaction {id} does not wait")
                };
                wait.predecessors.retain(|(other, _)| *other != id);
                if wait.predecessors.is_empty() && self.grant_entry(successor, now) == Hold::Nothing
                {
                    removed_ids.push(successor);
                }
            }
        }
        freed_keys.iter().for_each(|(key, _)| self.advance_queue(key, now));
        // Parked again, a request for several keys might never find them all free.
        for request in blocked {
            if self.entries.contains_key(&request.owner.id) {
                self.wait_for_other_try(request);
            } else {
                let conflicts = self.list_conflicts(request.owner.id, &request.footprint);
                self.enqueue(request, conflicts, now);
            }
        }
    }

    fn refuse_wait(&mut self, id: TxnId, wait: Wait<T>) {
        for (predecessor, _) in &wait.predecessors {
            self.get_entry(*predecessor).successors.retain(|other| *other != id);
        }
        let key = wait.predecessors[0].1.clone();
        let refusal = if wait.holds_keys { Refusal::Busy } else { Refusal::Contended(key) };
        self.answers.push_back((wait.payload, Err(refusal)));
    }
}
