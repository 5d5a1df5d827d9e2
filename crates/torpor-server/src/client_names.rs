//! Who is behind each client connection, for `torpor top` and the log of slow requests.

use std::collections::VecDeque;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use torpor_proto::NodeId;
use torpor_proto::keys::escape_bytes;
use torpor_proto::request::ClientId;
use torpor_proto::traffic::{Grouping, MAX_TRAFFIC_ENTRIES, Subject, TrafficEntry, rank_traffic};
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

    /// Ranks the samples of `store`, which is this node. A client can open a connection for each request, so this
    /// sums its connections first, and keeps as many connections of other stores as such a store can name.
    pub fn summarize_traffic(
        &self,
        samples: impl Iterator<Item = TrafficEntry>,
        grouping: Grouping,
        store: NodeId,
    ) -> Vec<TrafficEntry> {
        let entries =
            rank_traffic(samples, usize::MAX).into_iter().map(|entry| match entry.subject {
                Subject::Connection(id) if id.find_store() == Some(store) => {
                    TrafficEntry { subject: Subject::Client(self.get_name(id)), ..entry }
                }
                _ => entry,
            });
        let limit =
            if grouping == Grouping::Client { MAX_CLOSED_CONNECTIONS } else { MAX_TRAFFIC_ENTRIES };
        rank_traffic(entries, limit)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_with_a_connection_for_each_request_is_counted_in_full() {
        let (names, address) = (ClientNames::default(), [127, 0, 0, 1].into());
        let ids = (1..=2000).map(ClientId);
        for id in ids.clone() {
            names.add_connection(id, &Caller { peer: Peer::Plaintext, address });
        }
        let samples = ids.flat_map(|id| {
            [4, 5].map(|store| TrafficEntry {
                is_write: false,
                subject: Subject::Connection(id.add_store(NodeId(store))),
                example_key: Default::default(),
                request_count: 1,
            })
        });
        let entries = names.summarize_traffic(samples, Grouping::Client, NodeId(4));
        assert_eq!(entries[0].subject, Subject::Client("127.0.0.1".into()));
        assert_eq!((entries[0].request_count, entries.len()), (2000, 2001));
    }
}
