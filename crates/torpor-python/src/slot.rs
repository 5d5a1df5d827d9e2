//! Passes the items of a feed or a watch to Python, so that no signal handler's exception loses one.
//!
//! A handler can raise when a native call returns, which would discard its result. So the call puts the item
//! in a list, the *slot*, and Python removes it from there with statements that make no call.
//!
//! The builtin `next` is such a call too, in the application's frame. Its item is then freed during an exception,
//! before that frame has left the call's instruction. A guard in the item notices that, and the item is passed again.

use std::sync::{Arc, Mutex, Weak};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyList, PyNone, PyTuple, PyType};

use crate::process::lock_mutex;
use crate::results::IntoPython;

/// The frames of `_take_batch` or `_take_event`, and of `__next__`, lie between the application and a fill.
const APPLICATION_DEPTH: usize = 2;

/// The address of a frame, and the offset of its current instruction.
type CallSite = (usize, i64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ItemState {
    /// The slot has it, or has had it for this call.
    Passed(Option<CallSite>),
    Discarded,
}

/// Only threads that hold the GIL lock its mutexes.
pub struct SlotFiller<T> {
    latest_item: Mutex<Option<(T, Arc<Mutex<ItemState>>)>>,
}

impl<T> Default for SlotFiller<T> {
    fn default() -> Self {
        Self { latest_item: Mutex::new(None) }
    }
}

impl<T: IntoPython + Clone> SlotFiller<T> {
    /// Moves the next item to `slot`, unless that has one. With `is_closed` it empties `slot`.
    pub fn fill_slot(
        &self,
        slot: &Bound<'_, PyList>,
        take_item: impl FnOnce() -> Option<T>,
        is_closed: bool,
    ) -> PyResult<()> {
        if is_closed {
            // A closed feed can still acknowledge.
            if let Some((_, state)) =
                lock_mutex(&self.latest_item).as_ref().filter(|_| !slot.is_empty())
            {
                *lock_mutex(state) = ItemState::Discarded;
            }
            return slot.del_slice(0, slot.len());
        }
        let passed = ItemState::Passed(find_call_site(slot.py(), APPLICATION_DEPTH));
        let mut latest_item = lock_mutex(&self.latest_item);
        if let Some((_, state)) = latest_item.as_ref().filter(|_| !slot.is_empty()) {
            *lock_mutex(state) = passed;
            return Ok(());
        }
        let discarded =
            latest_item.take_if(|(_, state)| *lock_mutex(state) == ItemState::Discarded);
        let Some(item) = discarded.map(|it| it.0).or_else(take_item) else { return Ok(()) };
        let state = Arc::new(Mutex::new(passed));
        *latest_item = Some((item.clone(), state.clone()));
        // The conversion runs Python code.
        drop(latest_item);
        let result = item.into_python(slot.py()).and_then(|object| {
            let attributes = object.getattr(intern!(slot.py(), "__dict__"))?;
            attributes
                .set_item(intern!(slot.py(), "_guard"), DiscardGuard(Arc::downgrade(&state)))?;
            slot.append(object)
        });
        result.inspect_err(|_| *lock_mutex(&state) = ItemState::Discarded)
    }

    /// Passes `visit_item` the latest item, and whether the application has got it.
    pub fn visit_latest_item<R>(
        &self,
        slot: &Bound<'_, PyList>,
        visit_item: impl FnOnce(&T, bool) -> R,
    ) -> Option<R> {
        let latest_item = lock_mutex(&self.latest_item);
        let (item, state) = latest_item.as_ref()?;
        Some(visit_item(item, slot.is_empty() && *lock_mutex(state) != ItemState::Discarded))
    }
}

fn find_call_site(py: Python<'_>, depth: usize) -> Option<CallSite> {
    static GET_FRAME: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let frame = GET_FRAME.import(py, "sys", "_getframe").ok()?.call1((depth,)).ok()?;
    Some((frame.as_ptr() as usize, frame.getattr(intern!(py, "f_lasti")).ok()?.extract().ok()?))
}

/// Is freed with its item. It has no effect once a later item has been passed.
#[pyclass(frozen, module = "torpor._native")]
struct DiscardGuard(Weak<Mutex<ItemState>>);

#[pymethods]
impl DiscardGuard {
    /// A copy of the item has `None` instead.
    fn __reduce__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyType>, Bound<'py, PyTuple>) {
        (py.get_type::<PyNone>(), PyTuple::empty(py))
    }
}

impl Drop for DiscardGuard {
    fn drop(&mut self) {
        let Some(state) = self.0.upgrade() else { return };
        Python::try_attach(|py| {
            let Some(error) = PyErr::take(py) else { return };
            let call_site = find_call_site(py, 0);
            let mut state = lock_mutex(&state);
            if call_site.is_some() && *state == ItemState::Passed(call_site) {
                *state = ItemState::Discarded;
            }
            error.restore(py);
        });
    }
}
