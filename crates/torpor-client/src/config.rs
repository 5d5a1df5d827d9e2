//! The settings of a client.

use std::time::Duration;

use torpor_proto::ClusterId;
use torpor_proto::requester::Priority;
use torpor_tls::Credentials;

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The client addresses of any nodes, as `host:port`. The client learns the other nodes from
    /// them, and skips one that is silent for 250 ms.
    pub endpoints: Vec<String>,
    /// The client sends no request to a node of any other cluster. By default this is the cluster of
    /// the endpoints that answer or, if they disagree, of the majority of `endpoints`.
    pub cluster_id: Option<ClusterId>,
    /// From [`Credentials::load`], for a cluster with TLS.
    pub credentials: Option<Credentials>,
    /// The zone that this client runs in. Reads and feeds prefer its replicas.
    pub zone: Option<String>,
    /// That of every read and write. A certificate can lower it.
    pub priority: Priority,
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
            cluster_id: None,
            credentials: None,
            zone: None,
            priority: Priority::Foreground,
            timeout: Duration::from_secs(10),
            refusal_timeout: Duration::from_secs(2),
        }
    }
}
