//! Gives every input to both implementations, and compares all that a host can observe.

use torpor_proto::ReplicaId;
use torpor_raft::{Configuration, DurableState, RaftGroup};

use crate::{REPLICA_COUNT, reference};

pub struct Pair {
    pub group: RaftGroup,
    pub reference: reference::RaftGroup,
}

/// Evaluates `$call` with `$group` bound to each implementation, and returns the result, which must be equal.
macro_rules! call_both {
    ($pair:expr, |$group:ident| $call:expr) => {{
        let pair = &mut $pair;
        let actual = {
            let $group = &mut pair.group;
            Some($call)
        };
        let $group = &mut pair.reference;
        assert_eq!(actual, Some($call), "{}", stringify!($call));
        actual.unwrap()
    }};
}
pub(crate) use call_both;

impl Pair {
    pub fn new(id: ReplicaId, configuration: &Configuration, state: DurableState) -> Self {
        Self {
            group: RaftGroup::new(id, configuration.clone(), state.clone()),
            reference: reference::RaftGroup::new(id, configuration.clone(), state),
        }
    }

    pub fn compare_states(&mut self) {
        let pair = self;
        call_both!(*pair, |it| (it.get_hard_state(), it.get_leader(), it.take_divergence()));
        call_both!(*pair, |it| (it.is_leader(), it.is_candidate(), it.is_pre_candidate()));
        call_both!(*pair, |it| (it.get_last_position(), it.find_persisted_position()));
        call_both!(*pair, |it| (it.get_commit(), it.get_applied(), it.get_majority_index()));
        call_both!(*pair, |it| (it.get_safe_index(), it.is_term_safe(), it.needs_certification()));
        call_both!(*pair, |it| (it.get_log_start(), it.get_tail_base(), it.get_tail_bytes()));
        call_both!(*pair, |it| (it.is_idle(), it.has_output(), it.is_win_unsynced()));
        call_both!(*pair, |it| (it.find_read_request(), it.has_applied_entries()));
        call_both!(*pair, |it| it.get_configuration().clone());
        for replica in (1..=REPLICA_COUNT).map(ReplicaId) {
            call_both!(*pair, |it| it.get_matched_index(replica));
        }
    }
}
