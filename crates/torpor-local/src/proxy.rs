//! A TCP proxy in front of every node, which cuts links without any privilege.
//!
//! A cut holds bytes back instead of closing the connection, as a real partition does. So they
//! arrive late after the repair, unless the connections are reset.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::PORTS_PER_NODE;

/// The nodes listen on 127.0.0.1, and the proxy on the same ports of this address.
pub const PROXY_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const PEER_PORT_OFFSET: usize = 1;
const FRAME_HEADER_BYTES: usize = 8;
const MAX_HELLO_BYTES: usize = 4 << 10;

/// One direction of traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    /// Between two node IDs.
    Peer { from: u32, to: u32 },
    /// Both directions of one gRPC port.
    Client { port: u16 },
}

#[derive(Default)]
struct Rules {
    cut_links: BTreeSet<Link>,
    /// Connections from an earlier generation are closed.
    generation: u64,
}

/// Dropping it closes every listener and connection.
pub struct Proxy {
    rules: watch::Sender<Rules>,
    _listeners: JoinSet<()>,
}

impl Proxy {
    /// `ports` has `PORTS_PER_NODE` consecutive ports for each node.
    pub async fn start(ports: Range<u16>) -> Result<Self> {
        let rules = watch::Sender::new(Rules::default());
        let mut listeners = JoinSet::new();
        for (index, port) in ports.enumerate() {
            let listener = (TcpListener::bind((PROXY_HOST, port)).await)
                .with_context(|| format!("cannot listen on {PROXY_HOST}:{port}"))?;
            let is_peer_port = index % PORTS_PER_NODE == PEER_PORT_OFFSET;
            listeners.spawn(accept_connections(listener, port, is_peer_port, rules.subscribe()));
        }
        Ok(Self { rules, _listeners: listeners })
    }

    /// Replaces the cut links. Nothing that is sent after this call passes one of them.
    pub fn set_cut_links(&self, cut_links: BTreeSet<Link>) {
        self.rules.send_modify(|rules| rules.cut_links = cut_links);
    }

    /// Closes every connection, and discards the bytes that are held back.
    pub fn reset_connections(&self) {
        self.rules.send_modify(|rules| rules.generation += 1);
    }
}

async fn accept_connections(
    listener: TcpListener,
    port: u16,
    is_peer_port: bool,
    rules: watch::Receiver<Rules>,
) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((dialer, _)) = listener.accept().await else { continue };
        while connections.try_join_next().is_some() {}
        let mut rules = rules.clone();
        let generation = rules.borrow().generation;
        connections.spawn(async move {
            let forwarding = forward_connection(dialer, port, is_peer_port, rules.clone());
            tokio::select! {
                biased;
                _ = rules.wait_for(|rules| rules.generation != generation) => {}
                // An error closes both sides, which is all that a network can report.
                _ = forwarding => {}
            }
        });
    }
}

async fn forward_connection(
    mut dialer: TcpStream,
    port: u16,
    is_peer_port: bool,
    mut rules: watch::Receiver<Rules>,
) -> Result<()> {
    let mut hello = Vec::new();
    let (forward, backward) = if is_peer_port {
        let (from, to) = read_hello(&mut dialer, &mut hello).await?;
        (Link::Peer { from, to }, Link::Peer { from: to, to: from })
    } else {
        (Link::Client { port }, Link::Client { port })
    };
    rules.wait_for(|rules| !rules.cut_links.contains(&forward)).await?;
    let mut node = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    dialer.set_nodelay(true)?;
    node.set_nodelay(true)?;
    node.write_all(&hello).await?;
    let ((dialer_reader, dialer_writer), (node_reader, node_writer)) =
        (dialer.split(), node.split());
    tokio::try_join!(
        forward_bytes(dialer_reader, node_writer, forward, rules.clone()),
        forward_bytes(node_reader, dialer_writer, backward, rules),
    )?;
    Ok(())
}

/// Reads the first frame of a peer connection into `frame`, and returns the IDs of its two nodes.
async fn read_hello(dialer: &mut TcpStream, frame: &mut Vec<u8>) -> Result<(u32, u32)> {
    let length = dialer.read_u32_le().await?;
    ensure!(length as usize <= MAX_HELLO_BYTES, "the hello has {length} bytes");
    frame.extend(length.to_le_bytes());
    frame.resize(FRAME_HEADER_BYTES + length as usize, 0);
    dialer.read_exact(&mut frame[size_of::<u32>()..]).await?;
    let (_min_version, _max_version, _cluster, from, to): (u32, u32, u64, u32, u32) =
        postcard::from_bytes(&frame[FRAME_HEADER_BYTES..])?;
    Ok((from, to))
}

/// The end of the stream also waits for the link, so a cut hides a crash.
async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    link: Link,
    mut rules: watch::Receiver<Rules>,
) -> Result<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        let result = reader.read(&mut buffer).await;
        rules.wait_for(|rules| !rules.cut_links.contains(&link)).await?;
        match result? {
            0 => return Ok(writer.shutdown().await?),
            byte_count => writer.write_all(&buffer[..byte_count]).await?,
        }
    }
}
