//! Errors as gRPC statuses with stable codes.

use tonic::metadata::MetadataValue;
use tonic::{Code, Status};
use torpor_proto::txn::TryKind;
use torpor_proto::{Error, ErrorCode};

use crate::v1;

/// The trailer that holds the [`ErrorCode`] of a failed call.
pub const ERROR_CODE_TRAILER: &str = "torpor-error-code";
/// With `outcome_unknown`: the [`ErrorCode`] with which this try of a write was refused.
pub const CAUSE_TRAILER: &str = "torpor-cause";
/// Marks an `overloaded` that one key's queue caused. Sending the request again only adds to it.
pub const CONTENDED_TRAILER: &str = "torpor-contended";
/// Marks a refusal of a commit that its own contents cause, so that no try of it can have committed.
pub const INVALID_COMMIT_TRAILER: &str = "torpor-invalid-commit";
/// In a placement member's refusal of a public call: some stores' addresses, separated by commas.
pub const STORES_TRAILER: &str = "torpor-stores";
/// Clients limit the trailers to 8 KiB, and percent-encoding can triple a message.
const MAX_STATUS_MESSAGE_BYTES: usize = 2000;

pub fn to_status(error: Error) -> Status {
    let code = error.get_code();
    let grpc_code = match code {
        ErrorCode::Conflict | ErrorCode::Expired => Code::Aborted,
        ErrorCode::OutcomeUnknown => Code::Unknown,
        ErrorCode::Unavailable => Code::Unavailable,
        ErrorCode::Overloaded | ErrorCode::DiskFull => Code::ResourceExhausted,
        ErrorCode::Fenced | ErrorCode::OutOfBounds => Code::FailedPrecondition,
        ErrorCode::PermissionDenied => Code::PermissionDenied,
        ErrorCode::Gap => Code::DataLoss,
        ErrorCode::TooOld => Code::OutOfRange,
        ErrorCode::TooLarge | ErrorCode::InvalidArgument => Code::InvalidArgument,
    };
    let mut status = Status::new(grpc_code, abbreviate_message(format!("{code}: {error}")));
    add_trailers(&mut status, ERROR_CODE_TRAILER, &error);
    status
}

fn add_trailers(status: &mut Status, code_trailer: &'static str, error: &Error) {
    let code =
        MetadataValue::try_from(error.get_code().to_string()).expect("error codes are ASCII");
    status.metadata_mut().insert(code_trailer, code);
    if let Error::Contended(_) = error {
        status.metadata_mut().insert(CONTENDED_TRAILER, MetadataValue::from_static("true"));
    }
}

/// The failure of a write, with what is needed to tell whether it also holds for earlier tries.
pub enum WriteError {
    /// The request's own contents cause it, so every try fails.
    Invalid(Error),
    Refused(Error, TryKind),
}

impl WriteError {
    /// `error` is from a step that validates a write without any state of the cluster.
    pub fn from_validation(error: Error, try_kind: TryKind) -> Self {
        match error {
            Error::TooLarge(_) | Error::InvalidArgument(_) => Self::Invalid(error),
            _ => Self::Refused(error, try_kind),
        }
    }

    /// Returns the error to report, and the refusal that it replaces.
    fn split_cause(self) -> (Error, Option<Error>) {
        match self {
            Self::Invalid(error) => (error, None),
            Self::Refused(error, try_kind) => match error.find_unknown_outcome(try_kind) {
                Some(unknown) => (unknown, Some(error)),
                None => (error, None),
            },
        }
    }
}

impl From<WriteError> for Status {
    fn from(error: WriteError) -> Self {
        let is_invalid = matches!(error, WriteError::Invalid(_));
        let (error, cause) = error.split_cause();
        let mut status = to_status(error);
        if is_invalid {
            status
                .metadata_mut()
                .insert(INVALID_COMMIT_TRAILER, MetadataValue::from_static("true"));
        }
        if let Some(cause) = cause {
            add_trailers(&mut status, CAUSE_TRAILER, &cause);
        }
        status
    }
}

impl From<WriteError> for v1::OperationError {
    fn from(error: WriteError) -> Self {
        let (error, cause) = error.split_cause();
        let cause = cause.map(|cause| cause.get_code().to_string()).unwrap_or_default();
        Self { cause, ..error.into() }
    }
}

/// Keeps the start, which has the code, and the end, which has the remedy.
fn abbreviate_message(mut message: String) -> String {
    if message.len() > MAX_STATUS_MESSAGE_BYTES {
        let start = message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES / 2);
        let end = message.ceil_char_boundary(message.len() - MAX_STATUS_MESSAGE_BYTES / 4);
        message.replace_range(start..end, "...");
    }
    message
}

impl From<Error> for v1::OperationError {
    fn from(error: Error) -> Self {
        Self { code: error.get_code().to_string(), message: error.to_string(), ..Self::default() }
    }
}

pub(crate) fn invalid_argument(message: impl Into<String>) -> Error {
    Error::InvalidArgument(message.into())
}

#[cfg(test)]
mod tests {
    use torpor_proto::limits::MAX_KEY_BYTES;

    use super::*;

    #[test]
    fn long_message_keeps_its_code_and_its_remedy_and_fits_the_trailers() {
        let status = to_status(invalid_argument("é".repeat(10_000) + "; remedy"));
        let message = status.message();
        assert!(message.starts_with("invalid_argument: é") && message.ends_with("é; remedy"));
        assert!(message.len() <= MAX_STATUS_MESSAGE_BYTES);
    }

    #[test]
    fn status_of_the_longest_contended_key_is_marked_and_fits_the_trailers() {
        let status = to_status(Error::Contended(vec![0xff; MAX_KEY_BYTES].into()));
        assert!(status.metadata().contains_key(CONTENDED_TRAILER));
        assert!(status.message().len() < 2000, "{status}");
        let status = to_status(Error::Overloaded(String::new()));
        assert!(!status.metadata().contains_key(CONTENDED_TRAILER));
    }
}
