//! Who is behind each client connection, for `torpor top` and the log of slow requests.

use std::collections::VecDeque;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use torpor_proto::keys::escape_bytes;
use torpor_proto::request::ClientId;
use torpor_proto::traffic::Subject;
use torpor_tls::Peer;

use crate::access::Caller;

/// The samples of a connection outlast it.
const MAX_CLOSED_CONNECTIONS: usize = 4096;

#[derive(Default)]
pub struct ClientNames(Mutex<Connections>);

#[derive(Default)]
struct Connections {
    callers: FxHashMap<u32, Caller>,
    closed_numbers: VecDeque<u32>,
}

/// Dropping it marks the connection as closed.
pub struct NamedConnection<'a>(&'a ClientNames, u32);

impl ClientNames {
    pub fn add_connection(&self, id: ClientId, caller: &Caller) -> NamedConnection<'_> {
        self.0.lock().callers.insert(id.get_number(), caller.clone());
        NamedConnection(self, id.get_number())
    }

    /// Returns the address and the certificate's name for a connection of this node.
    pub fn get_name(&self, id: ClientId) -> String {
        match self.0.lock().callers.get(&id.get_number()) {
            _ if id.get_number() == 0 => "the cluster itself".into(),
            Some(Caller { peer: Peer::Certified(certificate), address }) => {
                format!("{} at {address}", escape_bytes(certificate.name.as_bytes()))
            }
            Some(caller) => caller.address.to_string(),
            None => Subject::Connection(id).to_string(),
        }
    }
}

impl Drop for NamedConnection<'_> {
    fn drop(&mut self) {
        let Connections { callers, closed_numbers } = &mut *self.0.0.lock();
        closed_numbers.push_back(self.1);
        if closed_numbers.len() > MAX_CLOSED_CONNECTIONS {
            closed_numbers.pop_front().and_then(|number| callers.remove(&number));
        }
    }
}
