//! Finds and checks loopback ports.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, anyhow};
use tokio::net::TcpSocket;

/// A node listens for clients, peers and HTTP on consecutive ports.
pub const PORTS_PER_NODE: usize = 3;

const BLOCK_LENGTH: usize = 32;
/// Below Linux's ephemeral ports, so no outgoing connection takes the port of a stopped node.
const CANDIDATE_BLOCKS: Range<usize> = 10_240 / BLOCK_LENGTH..32_768 / BLOCK_LENGTH;
const MAX_ATTEMPTS: usize = 200;

/// Consecutive free TCP ports that no other reservation, in any process, overlaps.
///
/// It holds the first UDP port of each block, which leaves the TCP ports free for the nodes.
pub struct PortReservation {
    base_port: u16,
    _block_locks: Vec<UdpSocket>,
}

impl PortReservation {
    pub fn new(port_count: usize) -> Result<Self> {
        let block_count = port_count.div_ceil(BLOCK_LENGTH);
        (0..MAX_ATTEMPTS)
            .map(|_| rand::random_range(CANDIDATE_BLOCKS))
            .filter(|first_block| first_block + block_count <= CANDIDATE_BLOCKS.end)
            .find_map(|first_block| Self::try_reserve(first_block * BLOCK_LENGTH, port_count))
            .with_context(|| format!("cannot find {port_count} consecutive free ports"))
    }

    fn try_reserve(base_port: usize, port_count: usize) -> Option<Self> {
        let mut ports = base_port as u16..(base_port + port_count) as u16;
        let block_locks = (ports.clone().step_by(BLOCK_LENGTH))
            .map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok())
            .collect::<Option<_>>()?;
        let is_free = ports.all(|port| probe_address((Ipv4Addr::LOCALHOST, port).into()).is_ok());
        is_free.then_some(Self { base_port: base_port as u16, _block_locks: block_locks })
    }

    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }
}

/// Fails if a process listens at `address`. The probe itself does not listen: a child that another
/// thread forks holds a copy of the socket until its exec, and would block the port meanwhile.
fn probe_address(address: SocketAddr) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

pub(crate) fn check_address_is_free(address: &str) -> Result<()> {
    let socket_address = address.parse().with_context(|| format!("{address:?} is not ip:port"))?;
    probe_address(socket_address).map_err(|error| {
        anyhow!(
            "cannot listen on {address}: {error}; stop the process that uses the port, or create \
             a cluster with another --base-port"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_excludes_others_but_leaves_tcp_ports_free() {
        let reservation = PortReservation::new(40).unwrap();
        let base_port = usize::from(reservation.get_base_port());
        assert!(PortReservation::try_reserve(base_port + BLOCK_LENGTH, 1).is_none());

        let address = format!("127.0.0.1:{base_port}");
        let _listener = std::net::TcpListener::bind(&address).unwrap();
        assert!(check_address_is_free(&address).unwrap_err().to_string().contains(&address));
    }
}
