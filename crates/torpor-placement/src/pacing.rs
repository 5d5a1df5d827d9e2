//! Bounds a member's packets while many stores or relays send requests to it.
//!
//! The member runs its steps at a bounded rate, and each step writes once to each other member. A busy
//! store or relay gets one frame for each of its own: its other answers wait for the next timestamps.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_flow::FrameRateLimit;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::{FromPlacement, compute_frame_interval};
use torpor_proto::routed::RoutedPayload;
use torpor_proto::{MonotonicTime, NodeId};

use crate::io::Action;

const STEP_INTERVAL: Duration = Duration::from_millis(1);
const MAX_ANSWER_DELAY: Duration = Duration::from_millis(8);
/// A running store asks for a timestamp in each round of 100 ms.
const SENDER_TIMEOUT: Duration = Duration::from_millis(150);

struct Sender {
    requested_at: MonotonicTime,
    /// The moving average of the time between two frames that ask for timestamps.
    mean_interval: Duration,
}

pub(crate) struct OutputPacer {
    frame_cost: Duration,
    senders: FxHashMap<NodeId, Sender>,
    next_expiry_at: MonotonicTime,
    /// For each receiver, with the time at which they leave at the latest.
    held_answers: BTreeMap<NodeId, (MonotonicTime, Vec<Action>)>,
    step_limit: FrameRateLimit,
    is_step_deferred: bool,
}

impl OutputPacer {
    pub fn new(frame_cost: Duration) -> Self {
        Self {
            frame_cost,
            senders: FxHashMap::default(),
            next_expiry_at: MonotonicTime::default(),
            held_answers: BTreeMap::new(),
            step_limit: FrameRateLimit::default(),
            is_step_deferred: false,
        }
    }

    /// `node` is the store or the relay that has sent the frame.
    pub fn record_timestamp_request(&mut self, now: MonotonicTime, node: NodeId) {
        let sender = Sender { requested_at: now, mean_interval: SENDER_TIMEOUT };
        let sender = self.senders.entry(node).or_insert(sender);
        if now > sender.requested_at {
            sender.mean_interval = (7 * sender.mean_interval + (now - sender.requested_at)) / 8;
            sender.requested_at = now;
        }
    }

    /// Returns false if the step must wait for [`Self::adjust_timeout`].
    pub fn try_start_step(&mut self, now: MonotonicTime) -> bool {
        if now >= self.next_expiry_at {
            self.senders.retain(|_, sender| now < sender.requested_at + SENDER_TIMEOUT);
            self.next_expiry_at = now + SENDER_TIMEOUT;
        }
        self.is_step_deferred = now < self.step_limit.get_next_frame_time();
        if !self.is_step_deferred {
            self.step_limit.record_frame(now, self.get_frame_interval().min(STEP_INTERVAL));
        }
        !self.is_step_deferred
    }

    /// Removes the answers that wait from `actions`, and adds those that are due.
    pub fn pace_answers(&mut self, now: MonotonicTime, actions: &mut Vec<Action>) {
        let delay = self.get_frame_interval().min(MAX_ANSWER_DELAY);
        if delay.is_zero() && self.held_answers.is_empty() {
            return;
        }
        let is_busy =
            |node| self.senders.get(&node).is_some_and(|it| it.mean_interval < 3 * delay / 2);
        for action in
            actions.extract_if(.., |it| find_answer(it).is_some_and(|(to, _)| is_busy(to)))
        {
            let (to, answer) = find_answer(&action).expect("the action was selected as an answer");
            let (deadline, held) = self.held_answers.entry(to).or_insert((now + delay, Vec::new()));
            if matches!(answer, FromPlacement::Timestamps { .. }) {
                *deadline = now;
            }
            held.push(action);
        }
        self.held_answers.retain(|_, (deadline, held)| {
            if now >= *deadline {
                actions.append(held);
            }
            !held.is_empty()
        });
    }

    /// Returns when the member must run, if its next step is otherwise due at `step_time`.
    pub fn adjust_timeout(&self, step_time: MonotonicTime) -> MonotonicTime {
        let earliest_time = self.step_limit.get_next_frame_time();
        let step_time =
            if self.is_step_deferred { earliest_time } else { step_time.max(earliest_time) };
        self.held_answers
            .values()
            .map(|(deadline, _)| *deadline)
            .fold(step_time, MonotonicTime::min)
    }

    fn get_frame_interval(&self) -> Duration {
        compute_frame_interval(self.frame_cost, self.senders.len())
    }
}

/// Returns the receiver of the frame, and the message for a store.
fn find_answer(action: &Action) -> Option<(NodeId, &FromPlacement)> {
    match action {
        Action::Send { to, message: NodeMessage::FromPlacement(answer), .. } => Some((*to, answer)),
        Action::Send { to, message: NodeMessage::Routed(routed), .. } => match &routed.payload {
            RoutedPayload::FromPlacement(answer) => Some((*to, answer)),
            _ => None,
        },
        _ => None,
    }
}
