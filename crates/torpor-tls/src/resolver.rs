//! Name lookups that a slow or failed name server cannot turn into an outage.
//!
//! Dials repeat several times a second, and a lookup cannot be canceled. So each name has at most one
//! lookup in progress, on a thread of its own, and its result serves later dials too.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;

/// How long a dial waits for a lookup before it uses the name's previous addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(50);

static RESOLVER: Resolver = Resolver::new(|address| address.to_socket_addrs().map(Vec::from_iter));

/// Connects to `host:port`.
pub async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    TcpStream::connect(&RESOLVER.resolve_address(address).await?[..]).await
}

/// The child of a `fork` calls this before its first dial, since it lacks the threads of running lookups.
pub fn forget_lookups() {
    // Such a thread can have held the lock of its state, so that is not dropped.
    std::mem::forget(std::mem::take(&mut *RESOLVER.names.lock()));
}

type Lookup = fn(&str) -> io::Result<Vec<SocketAddr>>;

struct Resolver {
    lookup: Lookup,
    names: Mutex<BTreeMap<String, watch::Sender<NameState>>>,
}

#[derive(Default)]
struct NameState {
    is_lookup_running: bool,
    /// Of the last successful lookup. They may now be another node's, which the handshake detects.
    addresses: Vec<SocketAddr>,
    error: Option<Arc<io::Error>>,
}

impl Resolver {
    const fn new(lookup: Lookup) -> Self {
        Self { lookup, names: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let name = self.names.lock().entry(address.into()).or_default().clone();
        if name.send_if_modified(|state| !std::mem::replace(&mut state.is_lookup_running, true)) {
            self.start_lookup(address.into(), &name);
        }
        let mut changes = name.subscribe();
        let is_finished = |state: &NameState| !state.is_lookup_running;
        drop(tokio::time::timeout(REFRESH_TIMEOUT, changes.wait_for(is_finished)).await);
        let state = changes.wait_for(|state| is_finished(state) || !state.addresses.is_empty());
        match &*state.await.expect("`name` is a sender") {
            NameState { addresses, error: Some(error), .. } if addresses.is_empty() => {
                Err(io::Error::other(error.clone()))
            }
            state => Ok(state.addresses.clone()),
        }
    }

    fn start_lookup(&self, address: String, name: &watch::Sender<NameState>) {
        let (lookup, shared_name) = (self.lookup, name.clone());
        let run_lookup = move || finish_lookup(&shared_name, lookup(&address));
        if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(run_lookup) {
            finish_lookup(name, Err(error));
        }
    }
}

fn finish_lookup(name: &watch::Sender<NameState>, result: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|state| {
        state.is_lookup_running = false;
        match result {
            Ok(addresses) => state.addresses = addresses,
            Err(error) => state.error = Some(error.into()),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicU16, Ordering};

    use tokio::time::timeout;

    use super::*;

    fn create_addresses(port: u16) -> Vec<SocketAddr> {
        vec![SocketAddr::from(([127, 0, 0, 1], port))]
    }

    #[tokio::test]
    async fn blocked_lookup_is_shared_and_delays_neither_other_names_nor_known_addresses() {
        static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);
        static REPLY_BARRIER: Barrier = Barrier::new(2);
        let resolver = Resolver::new(|address| {
            if address != "slow:1" {
                return Ok(create_addresses(9));
            }
            let port = LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst);
            REPLY_BARRIER.wait();
            Ok(create_addresses(port))
        });
        for _ in 0..20 {
            let dial = timeout(Duration::from_millis(1), resolver.resolve_address("slow:1"));
            assert!(dial.await.is_err());
        }
        assert_eq!(resolver.resolve_address("other:1").await.unwrap(), create_addresses(9));
        REPLY_BARRIER.wait();
        // The second lookup never ends.
        for _ in 0..3 {
            assert_eq!(resolver.resolve_address("slow:1").await.unwrap(), create_addresses(0));
        }
        assert!(LOOKUP_COUNT.load(Ordering::SeqCst) <= 2);
    }

    #[tokio::test]
    async fn failed_lookup_keeps_the_previous_addresses_and_a_later_one_replaces_them() {
        static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);
        let resolver = Resolver::new(|_| match LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) {
            0 | 2 => Err(io::Error::other("no such name")),
            count => Ok(create_addresses(count.min(3))),
        });
        let error = resolver.resolve_address("name:1").await.unwrap_err();
        assert_eq!(error.to_string(), "no such name");
        assert_eq!(resolver.resolve_address("name:1").await.unwrap(), create_addresses(1));
        while resolver.resolve_address("name:1").await.unwrap() != create_addresses(3) {
            assert!(LOOKUP_COUNT.load(Ordering::SeqCst) <= 4);
        }
    }
}
