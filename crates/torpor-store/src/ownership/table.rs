//! The [state](super::state) of every key. A store's workers share it, and touch it only when a region
//! is created, changed or removed.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};
use torpor_proto::{Key, KeyRange};

use super::state::{Event, KeyState};

#[derive(Clone, Default)]
pub(crate) struct SharedRangeTable(Arc<Mutex<RangeTable>>);

impl SharedRangeTable {
    pub(super) fn lock(&self) -> MutexGuard<'_, RangeTable> {
        self.0.lock()
    }

    /// Rebuilds the tree with full nodes. Insertion in key order leaves them half empty.
    pub fn compact(&self) {
        let states = &mut self.lock().states;
        *states = std::mem::take(states).into_iter().collect();
    }
}

#[derive(Default)]
pub(super) struct RangeTable {
    /// Each holds from its key to the next. Neighbors differ, and the keys before the first are vacant.
    states: BTreeMap<Key, KeyState>,
    /// Those of the tasks that began before their worker's latest checkpoint. A split or a merge hands
    /// keys to another worker, which can release them while such a task still reads them.
    pub task_guards: Vec<Weak<()>>,
}

impl RangeTable {
    pub fn get_state(&self, key: &Key) -> KeyState {
        self.states.range::<Key, _>(..=key).next_back().map(|it| *it.1).unwrap_or_default()
    }

    /// Cuts `range` wherever the state changes.
    pub fn list_pieces(&self, range: &KeyRange) -> Vec<(KeyRange, KeyState)> {
        if range.is_empty() {
            return Vec::new();
        }
        let mut pieces = vec![(range.clone(), self.get_state(&range.start))];
        let later_states = self.states.range::<Key, _>((Excluded(&range.start), Unbounded));
        for (key, state) in later_states.take_while(|(key, _)| range.ends_after(key)) {
            pieces.last_mut().expect("there is a first piece").0.end = key.clone();
            pieces.push((KeyRange::new(key.clone(), range.end.clone()), *state));
        }
        pieces
    }

    /// Joins adjacent parts.
    pub fn list_parts(&self, range: &KeyRange, is_selected: fn(KeyState) -> bool) -> Vec<KeyRange> {
        let mut parts: Vec<KeyRange> = Vec::new();
        for (part, _) in self.list_pieces(range).into_iter().filter(|it| is_selected(it.1)) {
            match parts.last_mut().filter(|previous| previous.end == part.start) {
                Some(previous) => previous.end = part.end,
                None => parts.push(part),
            }
        }
        parts
    }

    /// Returns the parts of `range` that `event` has left without a holder.
    pub fn apply_event(&mut self, range: &KeyRange, event: Event) -> Vec<KeyRange> {
        let end_state = (!range.end.is_empty()).then(|| self.get_state(&range.end));
        let mut released_parts = Vec::new();
        for (part, state) in self.list_pieces(range) {
            let next = state.apply_event(event);
            let next =
                next.unwrap_or_else(|| panic!("{event:?} is impossible for {part:?} in {state:?}"));
            self.start_state(&part.start, next);
            released_parts.extend((next.is_releasing() && !state.is_releasing()).then_some(part));
        }
        if let Some(state) = end_state {
            self.start_state(&range.end, state);
        }
        released_parts
    }

    fn start_state(&mut self, key: &Key, state: KeyState) {
        let previous = self.states.range::<Key, _>(..key).next_back();
        if previous.map(|it| *it.1).unwrap_or_default() == state {
            self.states.remove(key);
        } else {
            self.states.insert(key.clone(), state);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ownership::Holder;

    #[test]
    fn last_holder_releases_only_its_own_parts() {
        let mut table = RangeTable::default();
        table.apply_event(&KeyRange::new("a", ""), Event::Acquire(Holder::Replica));
        table.apply_event(&KeyRange::new("c", "e"), Event::Acquire(Holder::RetainedCopy));
        let parts = table.apply_event(&KeyRange::new("a", ""), Event::Release(Holder::Replica));
        assert_eq!(parts, [KeyRange::new("a", "c"), KeyRange::new("e", "")]);
        assert_eq!(
            table.list_parts(&KeyRange::default(), KeyState::is_vacant),
            [KeyRange::new("", "a")]
        );
        for part in &parts {
            table.apply_event(part, Event::SyncRelease);
            table.apply_event(part, Event::FinishDeletion);
        }
        assert!(table.states.keys().eq(["c", "e"]));
        let parts = table.apply_event(&KeyRange::default(), Event::ReleaseIfVacant);
        assert_eq!(parts, [KeyRange::new("", "c"), KeyRange::new("e", "")]);
    }
}
