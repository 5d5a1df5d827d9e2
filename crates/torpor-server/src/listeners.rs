//! A node's three listening sockets, and the addresses that it advertises for them.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use tokio::net::{TcpListener, TcpSocket};
use torpor_proto::placement::NodeAddresses;

use crate::options::NodeOptions;

/// Linux's default limit. A client that finds the queue full waits a second for TCP to try again.
const ACCEPT_QUEUE_LENGTH: u32 = 4096;

/// They belong to no runtime, so that each can be served by a different one.
pub struct Listeners {
    pub client: std::net::TcpListener,
    pub peer: std::net::TcpListener,
    pub http: std::net::TcpListener,
    pub addresses: NodeAddresses,
}

impl Listeners {
    pub async fn bind(options: &NodeOptions) -> Result<Self> {
        let advertise = &options.advertise;
        let (client, client_address) =
            bind_listener("--listen", &options.client_listen, &advertise.client, options).await?;
        let (peer, peer_address) =
            bind_listener("--peer-listen", &options.peer_listen, &advertise.peer, options).await?;
        let (http, http_address) =
            bind_listener("--http-listen", &options.http_listen, &advertise.http, options).await?;
        let addresses =
            NodeAddresses { client: client_address, peer: peer_address, http: http_address };
        Ok(Self { client, peer, http, addresses })
    }
}

/// Returns the listener and its advertised address.
async fn bind_listener(
    flag: &str,
    listen: &str,
    advertised_address: &Option<String>,
    options: &NodeOptions,
) -> Result<(std::net::TcpListener, String)> {
    let address = tokio::net::lookup_host(listen)
        .await
        .and_then(|mut addresses| addresses.next().ok_or(std::io::ErrorKind::NotFound.into()))
        .with_context(|| format!("{flag} {listen} is not a valid HOST:PORT"))?;
    ensure!(
        address.ip().is_loopback() || options.credentials.is_some() || options.is_insecure,
        "{flag} {listen} is not a loopback address, so it needs TLS. Create certificates with \
         `torpor cert ca` and `torpor cert node`, and pass --tls-dir; or pass --insecure to serve \
         without encryption or authentication"
    );
    let is_advertised = advertised_address.is_some() || options.advertise.host.is_some();
    ensure!(
        is_advertised || !address.ip().is_unspecified(),
        "{flag} {listen} is a wildcard address, which other nodes cannot dial; pass --advertise HOST"
    );
    let listener = open_socket(address).with_context(|| {
        format!("cannot listen on {listen}; free that port, or give {flag} another address")
    })?;
    let local_address = listener.local_addr()?;
    let advertised_address = match (advertised_address, &options.advertise.host) {
        (Some(address), _) => address.clone(),
        (None, Some(host)) => format!("{host}:{}", local_address.port()),
        (None, None) => local_address.to_string(),
    };
    if let Some(credentials) = &options.credentials {
        credentials.check_address(&advertised_address).with_context(|| {
            format!("the certificate is not valid for {advertised_address}, the advertised address of {flag}; pass that host to `torpor cert node --host`, or correct --advertise")
        })?;
    }
    Ok((listener.into_std()?, advertised_address))
}

fn open_socket(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(ACCEPT_QUEUE_LENGTH)
}
