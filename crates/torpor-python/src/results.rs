//! Converts results and errors to the classes of the Python package.

use bytes::Bytes;
use prost::Message;
use pyo3::IntoPyObjectExt;
use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyList};
use torpor_api::v1;
use torpor_client::{AddOutcome, Error, NamedFeed, Row, Timestamp};

/// Declares `Classes`, whose fields are the named attributes of `torpor._types`.
macro_rules! declare_classes {
    ($($field:ident: $name:literal,)*) => {
        pub struct Classes { $(pub $field: Py<PyAny>,)* }

        pub fn get_classes(py: Python<'_>) -> PyResult<&'static Classes> {
            static CLASSES: PyOnceLock<Classes> = PyOnceLock::new();
            CLASSES.get_or_try_init(py, || {
                let module = py.import("torpor._types")?;
                Ok(Classes { $($field: module.getattr($name)?.unbind(),)* })
            })
        }
    };
}

declare_classes! {
    add: "Add",
    add_result: "AddResult",
    change: "Change",
    commit_result: "CommitResult",
    failed_add: "FailedAdd",
    failed_condition: "FailedCondition",
    feed_batch: "FeedBatch",
    feed_transaction: "FeedTransaction",
    put: "Put",
    row: "Row",
    scan_page: "ScanPage",
    watch_event: "WatchEvent",
    create_tuple: "create_tuple",
    decode_named_feed: "decode_named_feed",
}

/// A call's result, which becomes a Python object on the thread that has waited for it.
pub trait IntoPython: Send + 'static {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>>;
}

pub fn convert_error(py: Python<'_>, error: &Error) -> PyResult<PyErr> {
    let arguments =
        (error.get_code().to_string(), error.to_string(), matches!(error, Error::Contended(_)));
    Ok(PyErr::from_value(py.import("torpor._errors")?.call_method1("create_error", arguments)?))
}

/// Skips the `__new__` of the named tuple `class`, which is Python code.
pub fn create_tuple<'py>(
    py: Python<'py>,
    class: &Py<PyAny>,
    fields: impl PyCallArgs<'py> + IntoPyObject<'py>,
) -> PyResult<Bound<'py, PyAny>> {
    get_classes(py)?.create_tuple.bind(py).call1((class, fields))
}

impl IntoPython for () {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        Ok(py.None().into_bound(py))
    }
}

impl IntoPython for bool {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        self.into_bound_py_any(py)
    }
}

impl IntoPython for Timestamp {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        self.0.into_bound_py_any(py)
    }
}

impl IntoPython for Bytes {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        Ok(PyBytes::new(py, &self).into_any())
    }
}

impl IntoPython for (Bytes, Bytes) {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        (&self.0[..], &self.1[..]).into_bound_py_any(py)
    }
}

impl<T: IntoPython> IntoPython for Option<T> {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        self.map_or_else(|| ().into_python(py), |value| value.into_python(py))
    }
}

impl<T: IntoPython> IntoPython for Vec<T> {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let items: PyResult<Vec<_>> = self.into_iter().map(|item| item.into_python(py)).collect();
        Ok(PyList::new(py, items?)?.into_any())
    }
}

impl IntoPython for Row {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        v1::Row::from_row(self, Default::default()).into_python(py)
    }
}

impl IntoPython for v1::Row {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let fields = (&self.key[..], self.value.as_deref(), self.commit_ts);
        let row = create_tuple(py, &get_classes(py)?.row, fields)?;
        if self.expires_at_ms.is_some() {
            row.setattr("expires_at_ms", self.expires_at_ms)?;
        }
        Ok(row)
    }
}

impl IntoPython for v1::ScanResponse {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        create_tuple(py, &get_classes(py)?.scan_page, (self.rows.into_python(py)?, self.checkpoint))
    }
}

impl IntoPython for v1::Change {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let fields = (&self.key[..], self.value.as_deref(), self.old_value.as_deref());
        let change = create_tuple(py, &get_classes(py)?.change, fields)?;
        if self.expires_at_ms.is_some() || self.expired {
            change.setattr("expires_at_ms", self.expires_at_ms)?;
            change.setattr("expired", self.expired)?;
        }
        Ok(change)
    }
}

impl IntoPython for v1::FeedTxn {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let fields =
            (self.commit_ts, &self.id[..], self.changes.into_python(py)?, &self.origin[..]);
        create_tuple(py, &get_classes(py)?.feed_transaction, fields)
    }
}

impl IntoPython for v1::CommitResponse {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let classes = get_classes(py)?;
        let failed_condition = self.failed_condition.map(|failure| {
            let fields = (failure.index, failure.actual_value.as_deref(), failure.actual_commit_ts);
            classes.failed_condition.call1(py, fields)
        });
        let failed_add = (self.failed_add)
            .map(|failure| classes.failed_add.call1(py, (&failure.key[..], failure.actual_value)));
        let fields = (self.commit_ts, failed_condition.transpose()?, failed_add.transpose()?);
        classes.commit_result.bind(py).call1(fields)
    }
}

impl IntoPython for AddOutcome {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let v1::AddResponse { committed, commit_ts, value } = self.into();
        get_classes(py)?.add_result.bind(py).call1((committed, commit_ts, value))
    }
}

impl IntoPython for NamedFeed {
    fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let message = v1::NamedFeed::from(self).encode_to_vec();
        get_classes(py)?.decode_named_feed.bind(py).call1((message,))
    }
}
