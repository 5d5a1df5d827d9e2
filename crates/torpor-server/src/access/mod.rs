//! Authorization. Every rule is in this module, and whatever has no rule is refused.
//!
//! - [`paths`] gives each gRPC method and HTTP path the least role that may call it.
//! - [`requests`] checks the requests inside the `Direct` service. Its patterns are exhaustive, so a
//!   new kind of request does not compile without a rule.
//! - [`boundaries`] hides the region boundaries outside a caller's prefixes.
//! - [`audit`] logs administrative calls. It also creates every denial, so that none is missing.
//!
//! Requests are checked where they enter the cluster. Only nodes can open peer connections, so a
//! request that arrives on one needs no second check.

pub mod audit;
mod boundaries;
pub mod paths;
mod requests;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, Ipv4Addr};

use torpor_proto::txn::{Condition, Mutation, ReadSet};
use torpor_proto::{Error, KeyRange};
use torpor_tls::Peer;
pub use torpor_tls::Role;

use self::audit::describe_key;

/// The sender of a request. The default may do nothing.
#[derive(Clone, Debug)]
pub struct Caller {
    pub peer: Peer,
    pub address: IpAddr,
}

impl Default for Caller {
    fn default() -> Self {
        Self { peer: Peer::Anonymous, address: Ipv4Addr::UNSPECIFIED.into() }
    }
}

impl Caller {
    pub fn from_extensions(extensions: &tonic::Extensions) -> Self {
        extensions.get().cloned().unwrap_or_default()
    }

    /// Requires a role that includes `role`, for a request that involves no key.
    pub fn check_role(&self, role: Role) -> Result<(), Error> {
        self.check_action(role, || format!("a request of the {role} role"))
    }

    /// Is [`Self::check_role`] with a description for the audit log.
    fn check_action(&self, role: Role, describe_action: impl Fn() -> String) -> Result<(), Error> {
        let reason = match &self.peer {
            _ if self.has_role(role) => return Ok(()),
            Peer::Certified(certificate) => format!(
                "the request needs the {role} role, and the certificate has the {} role",
                certificate.principal.get_role()
            ),
            _ => "the request needs a client certificate".into(),
        };
        Err(self.deny_action(describe_action(), reason))
    }

    /// Is [`Self::check_action`] for a request that is also logged if it is allowed.
    fn check_audited_action(&self, role: Role, action: String) -> Result<(), Error> {
        self.check_action(role, || action.clone())?;
        self.audit_action(action)
    }

    fn has_role(&self, role: Role) -> bool {
        match &self.peer {
            Peer::Plaintext => true,
            Peer::Certified(certificate) => certificate.principal.get_role().includes_role(role),
            Peer::Anonymous => false,
        }
    }

    /// Returns whether [`Self::check_key`] allows a read of `key`, and logs no denial.
    pub fn may_read_key(&self, key: &[u8]) -> bool {
        self.has_role(Role::ReadOnly)
            && self.get_ranges().is_none_or(|ranges| ranges.iter().any(|range| range.contains(key)))
    }

    pub fn check_key(&self, role: Role, key: &[u8]) -> Result<(), Error> {
        let describe_action = || format!("{role} access to key {}", describe_key(key));
        self.find_range(role, describe_action, |allowed| allowed.contains(key)).map(drop)
    }

    /// A range that is only partly allowed is refused: a narrowed answer would look complete.
    pub fn check_range(&self, role: Role, range: &KeyRange) -> Result<(), Error> {
        let is_ordered = range.end.is_empty() || range.start <= range.end;
        let is_allowed = |allowed: &KeyRange| is_ordered && allowed.contains_range(range);
        self.find_range(role, || format!("{role} access to {}", describe_range(range)), is_allowed)
            .map(drop)
    }

    /// Checks the ranges of a feed. No range at all means every key.
    pub fn check_feed(&self, ranges: &[KeyRange]) -> Result<(), Error> {
        if ranges.is_empty() {
            return self.check_every_key(Role::ReadOnly);
        }
        ranges.iter().try_for_each(|range| self.check_range(Role::ReadOnly, range))
    }

    /// A consumer fences the previous one, and its acknowledgements release history, so it needs the
    /// right to that feed. The placement service compares the feed's keys with [`Self::get_ranges`].
    pub fn check_named_feed_consumer(&self, name: &str) -> Result<(), Error> {
        self.check_feed_right(|| format!("consume feed {name:?}"), |feed_name| feed_name == name)
    }

    /// Logs the start or an acknowledgement of a consumer, by its `verb`. The line names neither the shard
    /// nor the position, so that all such calls of one client give one line in each interval.
    pub fn authorize_consumer_change(&self, verb: &str, name: &str) -> Result<(), Error> {
        self.check_named_feed_consumer(name)?;
        self.audit_action(format!("request to {verb} feed {name:?}"))
    }

    fn check_feed_right(
        &self,
        describe_action: impl Fn() -> String,
        predicate: impl Fn(&String) -> bool,
    ) -> Result<(), Error> {
        if self.has_feed_right(predicate) {
            return Ok(());
        }
        let reason = "the certificate has no right to this named feed; create one with \
                      `torpor cert client --role read-only --feed NAME`";
        Err(self.deny_action(describe_action(), reason.into()))
    }

    fn has_feed_right(&self, predicate: impl Fn(&String) -> bool) -> bool {
        self.get_feed_names().iter().any(predicate) || self.has_role(Role::Admin)
    }

    fn get_feed_names(&self) -> &[String] {
        match &self.peer {
            Peer::Certified(certificate) => certificate.principal.get_feed_names(),
            Peer::Plaintext | Peer::Anonymous => &[],
        }
    }

    fn check_every_key(&self, role: Role) -> Result<(), Error> {
        self.check_range(role, &KeyRange::default())
    }

    /// Conditions and read sets count too, because a commit's outcome reveals their keys' state.
    /// Even a commit without mutations writes a retry record.
    pub fn check_commit(
        &self,
        mutations: &[Mutation],
        conditions: &[Condition],
        read_set: &ReadSet,
    ) -> Result<(), Error> {
        let role = Role::ReadWrite;
        self.check_action(role, || match mutations.first() {
            Some(mutation) => format!("commit to key {}", describe_key(mutation.key())),
            None => "commit".into(),
        })?;
        if self.get_ranges().is_none() {
            return Ok(());
        }
        mutations.iter().try_for_each(|mutation| match mutation {
            Mutation::Put { key, value: _ }
            | Mutation::ExpiringPut { key, value: _, expiry: _ }
            | Mutation::Delete { key }
            | Mutation::Expire { key }
            | Mutation::Add { key, increment: _ } => self.check_key(role, key),
        })?;
        conditions
            .iter()
            .try_for_each(|Condition { key, expected: _ }| self.check_key(role, key))?;
        let ReadSet { read_ts: _, spans } = read_set;
        spans.iter().try_for_each(|span| self.check_range(role, span))
    }

    /// Returns the ranges that the caller is limited to, if it is.
    pub fn get_ranges(&self) -> Option<&[KeyRange]> {
        match &self.peer {
            Peer::Plaintext => None,
            Peer::Certified(certificate) => certificate.principal.get_ranges(),
            Peer::Anonymous => Some(&[]),
        }
    }

    /// Requires `role`. Returns the caller's range for which `predicate` holds, or `None` if it has
    /// every key.
    fn find_range(
        &self,
        role: Role,
        describe_action: impl Fn() -> String,
        predicate: impl Fn(&KeyRange) -> bool,
    ) -> Result<Option<&KeyRange>, Error> {
        self.check_action(role, &describe_action)?;
        let Some(ranges) = self.get_ranges() else { return Ok(None) };
        ranges.iter().find(|range| predicate(range)).map(Some).ok_or_else(|| {
            let reason = "the request covers keys outside the prefixes of the certificate";
            self.deny_action(describe_action(), reason.into())
        })
    }
}

fn describe_range(KeyRange { start, end }: &KeyRange) -> String {
    format!("keys [{}, {})", describe_key(start), describe_key(end))
}
