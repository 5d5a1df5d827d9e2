//! The settings of a client.

use std::time::Duration;

use torpor_tls::Credentials;

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The client addresses of any nodes, as `host:port`. The client learns the other nodes from
    /// the first that answers, and skips one that is silent for 250 ms.
    pub endpoints: Vec<String>,
    /// From [`Credentials::load`], for a cluster with TLS.
    pub credentials: Option<Credentials>,
    /// The zone that this client runs in. Reads and feeds prefer its replicas.
    pub zone: Option<String>,
    /// The limit of each call, all retries included.
    pub timeout: Duration,
    /// Connecting fails after this time, before `timeout`, if every endpoint refuses the
    /// connection or the certificate.
    pub refusal_timeout: Duration,
}

impl ClientConfig {
    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            endpoints: endpoints.into_iter().map(Into::into).collect(),
            credentials: None,
            zone: None,
            timeout: Duration::from_secs(10),
            refusal_timeout: Duration::from_secs(2),
        }
    }
}
