//! One check session: the ordered exchange of claims and claim responses with one neighbor.
//!
//! Messages carry only changes, so both ends must have seen exactly the same ones. A session is
//! named by the nonces of its two ends, and its messages are numbered. After a gap or a restart one
//! end takes a new nonce, and both start again with no claims.

use std::mem;

use torpor_proto::check::{
    CheckMessage, Congestion, DiskState, Probe, RoundAcknowledgement, SessionNonce, StoreStatus,
};
use torpor_proto::slowness::StoreSpeed;
use torpor_proto::{NodeId, Timestamp};

use crate::StoreConfig;
use crate::internal::{Deltas, SessionInput, SessionReport, Watermarks};

/// While a worker is stuck, no round takes the received changes. Above this many, the session is reset.
const MAX_RECEIVED_DELTAS: usize = 1 << 22;

/// The part of a message that is the same for every neighbor.
#[derive(Default)]
pub(super) struct RoundSummary {
    pub round: u64,
    pub round_ts: Timestamp,
    pub is_urgent: bool,
    pub status: StoreStatus,
    pub disk_state: DiskState,
    pub congestion: Congestion,
    pub speed: StoreSpeed,
}

#[derive(Default)]
pub(super) struct Receipt {
    pub is_reset: bool,
    /// The cause of the reset was a lost or reordered message.
    pub has_gap: bool,
    /// The message was the next one of the current session.
    pub is_accepted: bool,
}

pub(super) struct Session {
    local_nonce: SessionNonce,
    /// The default until the neighbor has been heard.
    remote_nonce: SessionNonce,
    stream: Stream,
    pub is_needed_locally: bool,
    pub is_needed_remotely: bool,
    /// Idle leaderships wait for their return to the neighbor, or from it.
    pub has_outgoing_returns: bool,
    has_incoming_returns: bool,
}

/// Everything that a reset discards.
#[derive(Default)]
struct Stream {
    next_sent_sequence: u64,
    next_received_sequence: u64,
    /// The workers have not been told of this session, so their reports belong to the previous one.
    is_new: bool,
    watermarks: Watermarks,
    has_received_all_claims: bool,
    /// The workers have been given all of the neighbor's claims.
    is_remote_synchronized: bool,
    /// Received, and not yet passed to the workers.
    received_deltas: Deltas,
    received_round: Option<RoundAcknowledgement>,
    /// The newest round passed to the workers. It is acknowledged when they have all reported.
    examined_round: Option<RoundAcknowledgement>,
    /// From the workers that have reported the running round.
    reported_deltas: Deltas,
    has_unsent_claims: bool,
    finished: FinishedRound,
}

/// What the latest finished round says. A heartbeat repeats it, so it reveals nothing of the running one.
#[derive(Default)]
struct FinishedRound {
    deltas: Deltas,
    acknowledged: Option<RoundAcknowledgement>,
    is_synchronized: bool,
}

impl Session {
    /// `local_nonce` must be above that of every earlier session of this store.
    pub fn new(local_nonce: SessionNonce) -> Self {
        Self {
            local_nonce,
            remote_nonce: SessionNonce::default(),
            stream: Stream::default(),
            is_needed_locally: true,
            is_needed_remotely: true,
            has_outgoing_returns: false,
            has_incoming_returns: false,
        }
    }

    pub fn get_local_nonce(&self) -> SessionNonce {
        self.local_nonce
    }

    pub fn has_pending_returns(&self) -> bool {
        self.has_outgoing_returns || self.has_incoming_returns
    }

    pub fn is_remote_synchronized(&self) -> bool {
        self.stream.is_remote_synchronized
    }

    /// Takes the claims and claim responses out of `message`, if it continues the session.
    pub fn handle_message(&mut self, message: &mut CheckMessage) -> Receipt {
        let mut receipt = Receipt::default();
        if message.sender_nonce < self.remote_nonce {
            return receipt;
        }
        self.is_needed_remotely = message.is_needed;
        self.has_incoming_returns = message.has_pending_returns;
        if message.sender_nonce > self.remote_nonce {
            receipt.has_gap = message.sender_nonce.incarnation == self.remote_nonce.incarnation;
            self.remote_nonce = message.sender_nonce;
            self.reset(&mut receipt);
        }
        if message.receiver_nonce != self.local_nonce {
            return receipt;
        }
        if message.sequence != self.stream.next_received_sequence
            || self.stream.received_deltas.len() > MAX_RECEIVED_DELTAS
        {
            self.local_nonce.reset_count += 1;
            receipt.has_gap = true;
            self.reset(&mut receipt);
            return receipt;
        }
        let stream = &mut self.stream;
        stream.next_received_sequence += 1;
        stream.received_deltas.append(Deltas {
            claims: mem::take(&mut message.claims),
            claim_responses: mem::take(&mut message.claim_responses),
            replica_queries: mem::take(&mut message.replica_queries),
        });
        stream.received_round =
            Some(RoundAcknowledgement { round: message.round, round_ts: message.round_ts });
        stream.watermarks.received = message.round_ts;
        if let Some(acknowledged) = message.acknowledged {
            stream.watermarks.acknowledged = acknowledged.round_ts;
        }
        stream.has_received_all_claims = message.is_synchronized;
        receipt.is_accepted = true;
        receipt
    }

    fn reset(&mut self, receipt: &mut Receipt) {
        self.stream = Stream { is_new: true, ..Stream::default() };
        receipt.is_reset = true;
    }

    /// Returns one input for each worker, or none if nothing arrived since the previous round.
    pub fn take_inputs(&mut self, neighbor: NodeId, config: &StoreConfig) -> Vec<SessionInput> {
        let stream = &mut self.stream;
        let is_reset = mem::take(&mut stream.is_new);
        match stream.received_round.take() {
            Some(round) => stream.examined_round = Some(round),
            None if is_reset => {}
            None => return Vec::new(),
        }
        stream.is_remote_synchronized = stream.has_received_all_claims;
        let watermarks = stream.watermarks;
        let mut inputs: Vec<_> = (0..config.worker_count)
            .map(|_| SessionInput { neighbor, is_reset, deltas: Deltas::default(), watermarks })
            .collect();
        let deltas = mem::take(&mut stream.received_deltas);
        for update in deltas.claims {
            inputs[config.get_worker_index(update.region)].deltas.claims.push(update);
        }
        for claim_response in deltas.claim_responses {
            inputs[config.get_worker_index(claim_response.region)]
                .deltas
                .claim_responses
                .push(claim_response);
        }
        for query in deltas.replica_queries {
            inputs[config.get_worker_index(query.region)].deltas.replica_queries.push(query);
        }
        inputs
    }

    pub fn handle_report(&mut self, report: SessionReport) {
        if self.stream.is_new {
            return;
        }
        self.stream.reported_deltas.append(report.deltas);
        self.stream.has_unsent_claims |= report.has_unsent_claims;
    }

    /// Every worker must have reported.
    pub fn finish_round(&mut self) {
        let stream = &mut self.stream;
        stream.finished = FinishedRound {
            deltas: mem::take(&mut stream.reported_deltas),
            acknowledged: stream.examined_round,
            is_synchronized: !mem::take(&mut stream.has_unsent_claims) && !stream.is_new,
        };
    }

    pub fn take_message(&mut self, summary: &RoundSummary, probe: Probe) -> CheckMessage {
        let stream = &mut self.stream;
        let deltas = mem::take(&mut stream.finished.deltas);
        let sequence = stream.next_sent_sequence;
        stream.next_sent_sequence += 1;
        CheckMessage {
            sender_nonce: self.local_nonce,
            receiver_nonce: self.remote_nonce,
            sequence,
            round: summary.round,
            round_ts: summary.round_ts,
            claims: deltas.claims,
            is_synchronized: stream.finished.is_synchronized,
            acknowledged: stream.finished.acknowledged,
            claim_responses: deltas.claim_responses,
            replica_queries: deltas.replica_queries,
            is_urgent: summary.is_urgent,
            is_needed: self.is_needed_locally,
            has_pending_returns: self.has_outgoing_returns,
            status: summary.status.clone(),
            probe,
            disk_state: summary.disk_state,
            congestion: summary.congestion,
            speed: summary.speed,
        }
    }
}
