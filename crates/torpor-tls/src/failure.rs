//! Explains why a gRPC connection could not be opened.

use std::error::Error;
use std::io::{self, ErrorKind};

use crate::Credentials;

pub struct ConnectFailure {
    pub cause: String,
    pub kind: FailureKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    /// No process listens at the address.
    NotListening,
    /// One end refused the other's certificate, or the node has no TLS.
    Tls,
    /// The node has reached its limit of connections.
    Overloaded,
    Other,
}

impl ConnectFailure {
    /// `credentials` are those that the connection used.
    pub fn classify(error: &(dyn Error + 'static), credentials: Option<&Credentials>) -> Self {
        let causes = std::iter::successors(Some(error), |&error| error.source());
        let root_cause = causes.last().unwrap_or(error);
        let io_error = root_cause.downcast_ref::<io::Error>();
        let (kind, cause) = match io_error {
            Some(error) if error.kind() == ErrorKind::ConnectionRefused => {
                (FailureKind::NotListening, error.to_string())
            }
            Some(error) if credentials.is_some() && is_tls_error(error) => {
                let inner = error.get_ref().and_then(|inner| inner.downcast_ref());
                let cause = match inner {
                    Some(rustls::Error::InvalidMessage(_)) => "the node does not speak TLS".into(),
                    _ => format!("TLS: {error}"),
                };
                (FailureKind::Tls, cause)
            }
            // To HTTP/2, a TLS alert is a malformed frame or a closed connection.
            _ if credentials.is_none() && io_error.is_none_or(is_closed_error) => {
                (FailureKind::Other, format!("{root_cause} (if the node has TLS, pass --tls-dir)"))
            }
            _ => (FailureKind::Other, root_cause.to_string()),
        };
        Self { cause, kind }
    }
}

/// Returns whether TLS refused a connection, at either end, and not the network.
pub fn is_tls_error(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

fn is_closed_error(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset)
}
