//! Whose work a request is. Stores share their capacity by it.

use serde::{Deserialize, Serialize};

use crate::request::ClientId;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[strum(serialize_all = "lowercase", ascii_case_insensitive)]
pub enum Priority {
    #[default]
    Foreground,
    /// Gets a small share of a store's capacity while foreground requests arrive, and otherwise all of it.
    Background,
}

/// A hash of the name in a client's certificate or, without a certificate, of its IP address.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClientIdentity(pub u32);

/// Identities get equal shares, and the connections of one identity divide its share.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Requester {
    pub client: ClientId,
    pub identity: ClientIdentity,
    pub priority: Priority,
}

impl From<ClientId> for Requester {
    fn from(client: ClientId) -> Self {
        Self { client, ..Self::default() }
    }
}

impl Requester {
    pub fn is_background(self) -> bool {
        self.priority == Priority::Background
    }

    /// A request can lower the priority of its connection, and cannot raise it.
    pub fn lower_priority(self, priority: Priority) -> Self {
        Self { priority: self.priority.max(priority), ..self }
    }
}
