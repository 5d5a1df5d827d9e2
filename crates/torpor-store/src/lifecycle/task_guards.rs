//! The tasks that a deletion must wait for.
//!
//! A split or a merge hands keys to another worker, which can release them while a task of their former
//! worker still reads them. So the workers share these guards.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// The guards of the tasks that began before their worker's latest checkpoint.
#[derive(Clone, Default)]
pub(crate) struct TaskGuards(Arc<Mutex<Vec<Weak<()>>>>);

impl TaskGuards {
    /// No later task gets `guard`.
    pub fn retire_guard(&self, guard: Arc<()>) {
        let mut guards = self.0.lock();
        guards.retain(|guard| guard.strong_count() > 0);
        guards.push(Arc::downgrade(&guard));
    }

    pub fn list_guards(&self) -> Vec<Weak<()>> {
        self.0.lock().clone()
    }
}
