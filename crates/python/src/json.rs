//! The form in which values cross to and from Python.

use pyo3::{PyErr, PyResult, exceptions::PyValueError};
use serde::{Serialize, de::DeserializeOwned};

/// Refuses an unknown field: a misspelt `market` would otherwise mean all markets.
pub fn read<T: DeserializeOwned>(text: &str) -> PyResult<T> {
    let (mut reader, mut unknown) = (serde_json::Deserializer::from_str(text), None);
    let mut note = |path: serde_ignored::Path| _ = unknown.get_or_insert(path.to_string());
    let read =
        serde_path_to_error::deserialize(serde_ignored::Deserializer::new(&mut reader, &mut note));
    match (read, unknown) {
        (Ok(value), None) => Ok(value),
        (_, Some(path)) => Err(bad_input(format!("unknown field `{path}`"))),
        (Err(error), None) => {
            // The user never saw this JSON, so a place in it tells nothing.
            let place =
                format!(" at line {} column {}", error.inner().line(), error.inner().column());
            Err(bad_input(error.to_string().trim_end_matches(&place)))
        }
    }
}

pub fn write(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every message has a JSON form")
}

pub fn bad_input(why: impl ToString) -> PyErr {
    PyValueError::new_err(why.to_string())
}
