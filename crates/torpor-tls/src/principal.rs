//! The role, the key prefixes and the named feeds in a certificate.
//!
//! All are in one URI among the subject alternative names, such as
//! `torpor:read-only?prefix=charge/&feed=billing`, so none can be read without the others.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use torpor_proto::keys::merge_ranges;
use torpor_proto::limits::{check_key, check_limit};
use torpor_proto::named_feed::check_feed_name;
use torpor_proto::requester::Priority;
use torpor_proto::{Key, KeyRange};
use x509_parser::prelude::{GeneralName, X509Certificate};

const URI_SCHEME: &str = "torpor:";
const ESCAPED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');
/// Keeps a certificate within one TLS handshake message.
const MAX_URI_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Role {
    /// Sees the cluster's state and metrics, and no key.
    Monitor,
    ReadOnly,
    /// Reads every key, and holds history.
    Backup,
    ReadWrite,
    Admin,
    Node,
}

impl Role {
    /// Returns whether this role may do everything that `other` may. Each role includes those that are
    /// declared before it, except that a writer holds no history.
    pub fn includes_role(self, other: Self) -> bool {
        self as u8 >= other as u8 && (self, other) != (Self::ReadWrite, Self::Backup)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Principal {
    role: Role,
    prefixes: Vec<Key>,
    /// The keys with `prefixes`: sorted, and with a gap between any two ranges.
    ranges: Vec<KeyRange>,
    feed_names: Vec<String>,
    priority: Priority,
}

impl Principal {
    /// Without `prefixes`, the role applies to every key.
    pub fn new(role: Role, prefixes: Vec<Key>, feed_names: Vec<String>) -> Result<Self> {
        let can_be_limited = matches!(role, Role::ReadOnly | Role::ReadWrite);
        ensure!(
            prefixes.is_empty() || can_be_limited,
            "role {role} cannot be limited to key prefixes; only read-write and read-only can"
        );
        ensure!(
            feed_names.is_empty() || can_be_limited,
            "role {role} cannot be limited to named feeds; only read-write and read-only can"
        );
        feed_names.iter().try_for_each(|name| check_feed_name(name))?;
        prefixes.iter().try_for_each(|prefix| check_key(prefix)).context("invalid key prefix")?;
        let ranges = merge_ranges(prefixes.iter().map(|key| KeyRange::from_prefix(key)).collect());
        let principal = Self { role, prefixes, ranges, feed_names, priority: Priority::Foreground };
        let uri_bytes = principal.to_string().len();
        check_limit(
            "encoded size in bytes of the prefixes and feed names",
            uri_bytes,
            MAX_URI_BYTES,
        )?;
        Ok(principal)
    }

    /// Sets the highest priority that the principal's requests can have.
    pub fn with_priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    pub fn get_priority(&self) -> Priority {
        self.priority
    }

    pub fn get_role(&self) -> Role {
        self.role
    }

    /// Returns the ranges that the principal is limited to, if it is.
    pub fn get_ranges(&self) -> Option<&[KeyRange]> {
        (!self.prefixes.is_empty() || self.role == Role::Monitor).then_some(&self.ranges)
    }

    /// Returns the named feeds that the principal may consume. `Role::Admin` may consume all.
    pub fn get_feed_names(&self) -> &[String] {
        &self.feed_names
    }

    pub(crate) fn from_certificate(certificate: &X509Certificate) -> Result<Self> {
        let names = certificate.subject_alternative_name()?;
        let uris: Vec<_> = (names.iter().flat_map(|names| &names.value.general_names))
            .filter_map(|name| match name {
                GeneralName::URI(uri) if uri.starts_with(URI_SCHEME) => Some(*uri),
                _ => None,
            })
            .collect();
        let [uri] = uris[..] else {
            bail!(
                "the certificate has {} subject alternative names of the form URI:torpor:ROLE; it \
                 must have one",
                uris.len()
            );
        };
        uri.parse()
    }
}

impl From<Role> for Principal {
    fn from(role: Role) -> Self {
        Self {
            role,
            prefixes: Vec::new(),
            ranges: Vec::new(),
            feed_names: Vec::new(),
            priority: Priority::Foreground,
        }
    }
}

impl FromStr for Principal {
    type Err = anyhow::Error;

    fn from_str(uri: &str) -> Result<Self> {
        let describe_error = || {
            format!("{uri:?} is not of the form torpor:ROLE?prefix=P&feed=NAME&priority=background")
        };
        let text = uri.strip_prefix(URI_SCHEME).with_context(describe_error)?;
        let (role, query) = text.split_once('?').map_or((text, None), |(l, r)| (l, Some(r)));
        let (mut prefixes, mut feed_names) = (Vec::new(), Vec::new());
        let mut priority = Priority::Foreground;
        for parameter in query.iter().flat_map(|query| query.split('&')) {
            match parameter.split_once('=') {
                Some(("prefix", prefix)) => prefixes.push(percent_decode_str(prefix).collect()),
                Some(("feed", name)) => feed_names.push(name.into()),
                Some(("priority", name)) => {
                    priority = name.parse().ok().with_context(describe_error)?
                }
                _ => bail!(describe_error()),
            }
        }
        let role = role.parse().ok().with_context(describe_error)?;
        Ok(Self::new(role, prefixes, feed_names)?.with_priority(priority))
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{URI_SCHEME}{}", self.role)?;
        let format_prefix =
            |prefix: &Key| format!("prefix={}", percent_encode(prefix, ESCAPED_BYTES));
        // A valid feed name needs no escaping.
        let feeds = self.feed_names.iter().map(|name| format!("feed={name}"));
        let priority =
            (self.priority != Priority::Foreground).then(|| format!("priority={}", self.priority));
        let parameters = self.prefixes.iter().map(format_prefix).chain(feeds).chain(priority);
        parameters.enumerate().try_for_each(|(index, parameter)| {
            write!(formatter, "{}{parameter}", if index == 0 { '?' } else { '&' })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_with_uri_syntax_stays_one_prefix() {
        let prefixes = vec![Key::from("a/&prefix=b"), Key::from_static(b"%41 \xff")];
        let principal = Principal::new(Role::ReadOnly, prefixes, vec!["billing".into()]).unwrap();
        let uri = principal.to_string();
        assert_eq!(uri, "torpor:read-only?prefix=a/%26prefix%3Db&prefix=%2541%20%FF&feed=billing");
        assert_eq!(uri.parse::<Principal>().unwrap(), principal);
    }

    #[test]
    fn malformed_limit_is_refused_instead_of_ignored() {
        for suffix in [
            "root",
            "read-only?",
            "read-only?prefix=",
            "read-only?prefx=a",
            "admin?prefix=a",
            "admin?feed=a",
            "monitor?prefix=a",
            "backup?feed=a",
            "read-only?feed=",
            "read-only?feed=*",
            "read-only?priority=low",
        ] {
            assert!(format!("torpor:{suffix}").parse::<Principal>().is_err(), "{suffix}");
        }
    }
}
