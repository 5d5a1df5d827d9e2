//! Converts Python arguments.

use std::time::Duration;

use bytes::Bytes;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyInt, PyString};
use torpor_client::{
    Condition, Expected, Expiry, Freshness, Increment, Mutation, ReadOptions, Timestamp,
};

use crate::results::get_classes;

/// `bytes`, or a `str` in UTF-8.
pub struct Data(pub Bytes);

impl FromPyObject<'_, '_> for Data {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(bytes) = object.cast::<PyBytes>() {
            Ok(Self(Bytes::copy_from_slice(bytes.as_bytes())))
        } else if let Ok(text) = object.cast::<PyString>() {
            Ok(Self(Bytes::copy_from_slice(text.to_str()?.as_bytes())))
        } else {
            Err(PyTypeError::new_err(format!(
                "a key or value has the type {}; expected bytes or str",
                object.get_type().name()?
            )))
        }
    }
}

pub fn parse_keys(keys: &Bound<'_, PyAny>) -> PyResult<Vec<Bytes>> {
    if keys.is_instance_of::<PyBytes>() || keys.is_instance_of::<PyString>() {
        let message = format!("keys is the single value {}; expected a list", keys.repr()?);
        return Err(PyTypeError::new_err(message));
    }
    keys.try_iter()?.map(|key| Ok(key?.extract::<Data>()?.0)).collect()
}

pub fn parse_duration(name: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds).map_err(|_| {
        PyValueError::new_err(format!(
            "{name} is {seconds}; expected a finite number of seconds that is not negative"
        ))
    })
}

pub fn parse_read_options(at_ts: Option<u64>, max_staleness: Option<f64>) -> PyResult<ReadOptions> {
    let freshness = match (at_ts, max_staleness) {
        (None, None) => Freshness::Fresh,
        (Some(at_ts), None) => Freshness::At(Timestamp(at_ts)),
        (None, Some(seconds)) => Freshness::MaxStaleness(parse_duration("max_staleness", seconds)?),
        (Some(at_ts), Some(seconds)) => {
            let message = format!("at_ts={at_ts} and max_staleness={seconds} exclude each other");
            return Err(PyValueError::new_err(message));
        }
    };
    Ok(ReadOptions { freshness, store: None })
}

pub fn parse_increment(add: &Bound<'_, PyAny>) -> PyResult<Increment> {
    Ok(Increment {
        delta: add.getattr("delta")?.extract()?,
        min: add.getattr("min")?.extract()?,
        max: add.getattr("max")?.extract()?,
    })
}

/// `write` is a value, a `Put`, an `Add`, or None for a delete.
pub fn parse_mutation(Data(key): Data, write: &Bound<'_, PyAny>) -> PyResult<Mutation> {
    let (py, classes) = (write.py(), get_classes(write.py())?);
    Ok(if write.is_none() {
        Mutation::Delete { key }
    } else if write.is_instance(classes.put.bind(py))? {
        // Rounding first keeps the error of a float from adding a millisecond.
        let ttl_us = (write.getattr("ttl")?.extract::<f64>()? * 1e6).round().max(1.0);
        let expiry = Expiry::from_ttl(Duration::from_micros(ttl_us as u64));
        Mutation::create_put(key, write.getattr("value")?.extract::<Data>()?.0, Some(expiry))
    } else if write.is_instance(classes.add.bind(py))? {
        Mutation::Add { key, increment: parse_increment(write)? }
    } else {
        Mutation::Put { key, value: write.extract::<Data>()?.0 }
    })
}

pub fn parse_condition(condition: &Bound<'_, PyAny>) -> PyResult<Condition> {
    let expected = match condition.getattr("expected")? {
        expected if expected.is_none() => Expected::Absent,
        expected if expected.is_instance_of::<PyInt>() => {
            Expected::CommitTs(Timestamp(expected.extract()?))
        }
        expected => Expected::Value(expected.extract::<Data>()?.0),
    };
    Ok(Condition { key: condition.getattr("key")?.extract::<Data>()?.0, expected })
}

/// Requests with many options arrive as the messages of the gRPC API, which `torpor-api` validates.
pub fn decode_message<T: prost::Message + Default>(message: &[u8]) -> PyResult<T> {
    T::decode(message).map_err(|error| PyValueError::new_err(error.to_string()))
}
