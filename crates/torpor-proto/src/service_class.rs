//! Whose request this is, and how urgent.

use serde::{Deserialize, Serialize};

use crate::Error;

const MAX_GROUP_NAME_BYTES: usize = 64;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Priority {
    /// Takes only the capacity that the others leave.
    Low,
    #[default]
    Normal,
    High,
}

/// The checksum of a group's name, so that a store needs no lookup. The default is that of no group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl GroupId {
    pub fn from_name(name: &str) -> Result<Self, Error> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=MAX_GROUP_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(Error::InvalidArgument(format!(
                "the name of a group has 1 to {MAX_GROUP_NAME_BYTES} letters, digits, '-', '_' or '.'"
            )));
        }
        Ok(Self(crc32fast::hash(name.as_bytes()).max(1)))
    }
}

/// The store that receives a request from its client decides this. Other stores take it over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceClass {
    pub group: GroupId,
    pub priority: Priority,
}

impl ServiceClass {
    /// Applies the priority that a client asks for, which can only lower its own.
    pub fn lower_priority(self, requested: Option<Priority>) -> Self {
        Self { priority: requested.map_or(self.priority, |it| it.min(self.priority)), ..self }
    }
}
