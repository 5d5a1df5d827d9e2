//! Passes the items of a feed or a watch to Python, so that no signal handler's exception loses one.
//!
//! A handler can raise when a native call returns, which would discard its result. So the call puts the item
//! in a list, the *slot*, and Python removes it from there with statements that make no call.

use std::collections::VecDeque;
use std::sync::Mutex;

use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::process::lock_mutex;
use crate::results::IntoPython;

/// Moves the first item of `queue` to `slot`, unless that has one. With `is_closed` it empties `slot`.
pub fn fill_slot<T: IntoPython + Clone>(
    slot: &Bound<'_, PyList>,
    queue: &Mutex<VecDeque<T>>,
    is_closed: bool,
) -> PyResult<()> {
    if is_closed {
        return slot.del_slice(0, slot.len());
    }
    let Some(item) = slot.is_empty().then(|| lock_mutex(queue).pop_front()).flatten() else {
        return Ok(());
    };
    let result = item.clone().into_python(slot.py()).and_then(|object| slot.append(object));
    result.inspect_err(|_| lock_mutex(queue).push_front(item))
}
