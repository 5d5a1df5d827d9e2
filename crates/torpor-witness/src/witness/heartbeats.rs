//! Keeps the stamps that stores and members remember of each other recent, whatever other traffic there is.

use std::time::Duration;

use torpor_proto::MonotonicTime;

use super::{RollbackDetector, Sender};
use crate::{RECORD_INTERVAL, Status};

/// A peer that has sent nothing for this long gets no heartbeats, so a removed one costs nothing.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);

impl RollbackDetector {
    /// A member omits the stores whose heartbeats it has answered.
    pub(super) fn send_heartbeats(&mut self, now: MonotonicTime) {
        let recent_nodes = self.peers.get_recent_nodes(now, CONTACT_TIMEOUT);
        let mut stores = Vec::from_iter(
            recent_nodes.filter(|node| self.is_member() && !self.config.is_member(*node)),
        );
        stores.retain(|it| {
            self.peers.get_or_insert(*it).try_start_heartbeat(now, RECORD_INTERVAL * 3 / 2)
        });
        for to in Vec::from_iter(self.config.get_other_members().chain(stores)) {
            self.send_through(&[], to, self.create_heartbeat(to));
        }
    }

    /// A member that sent all heartbeats at once would serve no timestamp during one write for each store.
    pub(super) fn answer_heartbeat(&mut self, now: MonotonicTime, sender: &Sender) {
        if self.is_member()
            && self.get_status() == Status::Serving
            && !self.config.is_member(sender.node)
            && self.peers.get_or_insert(sender.node).try_start_heartbeat(now, RECORD_INTERVAL / 4)
        {
            self.send_through(&[], sender.node, self.create_heartbeat(sender.node));
        }
    }
}
