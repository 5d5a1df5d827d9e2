//! The settings of a client.

use std::time::Duration;

use torpor_api::service_class::ServiceHeaders;
use torpor_proto::service_class::Priority;
use torpor_proto::{ClusterId, Error};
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
    /// With `Low`, the client takes only the capacity that others leave. It cannot exceed `Normal`.
    pub priority: Option<Priority>,
    /// The name of the client's group.
    pub group: Option<String>,
    /// The limit of each call, all retries included.
    pub timeout: Duration,
    /// Connecting fails after this time, before `timeout`, if every endpoint refuses the
    /// connection or the certificate.
    pub refusal_timeout: Duration,
}

impl ClientConfig {
    pub(crate) fn build_service_headers(&self) -> Result<ServiceHeaders, Error> {
        ServiceHeaders::new(self.group.clone(), self.priority)
    }

    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            endpoints: endpoints.into_iter().map(Into::into).collect(),
            cluster_id: None,
            credentials: None,
            zone: None,
            priority: None,
            group: None,
            timeout: Duration::from_secs(10),
            refusal_timeout: Duration::from_secs(2),
        }
    }
}
