//! Certificates, the roles in them, and mutually authenticated TLS 1.3 connections.
//!
//! A node or a client has one directory of [`Credentials`], which an [`Authority`] writes. Its
//! certificate names a [`Principal`]. What a principal may do is decided in `torpor-server`.

mod authority;
mod connection;
mod credentials;
mod failure;
mod principal;
mod resolver;
mod revocation;
mod socket_writes;
#[cfg(test)]
mod tests;
mod verifier;

pub use authority::{Authority, CertificateRequest};
pub use connection::{
    Connection, Peer, Service, create_grpc_connector, create_observed_grpc_connector,
};
pub use credentials::{CertificateSummary, Credentials};
pub use failure::{ConnectFailure, FailureKind, is_tls_error};
pub use principal::{Principal, Role};
pub use resolver::{connect_socket, forget_lookups};
pub use revocation::SerialNumber;
pub use socket_writes::{
    CountedSocket, DestinationRole, SocketLabel, SocketWrites, TrafficKind, count_remote_writes,
    list_socket_writes,
};

/// The certificates of the trusted authorities. These three names are those of a Kubernetes secret.
pub const CA_FILE: &str = "ca.crt";
pub const CERTIFICATE_FILE: &str = "tls.crt";
pub const KEY_FILE: &str = "tls.key";
/// The revocation lists of those authorities. The file is optional.
pub const REVOCATION_FILE: &str = "ca.crl";
