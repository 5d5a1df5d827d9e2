//! Snapshot tests of the encodings that nodes send and store.
//!
//! `snapshots/vN/` describes cluster version N, with one line for each struct, each enum variant and each
//! sample of a custom encoding. A version must keep every line of its predecessor, so only new variants and
//! new types are possible. `make schemas` rewrites the snapshots of the newest version.

mod probe;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use torpor_proto::version::{Version, VersionRange};

use self::probe::{Kind, Shape, find_shape};

const UPDATE_VARIABLE: &str = "TORPOR_UPDATE_SCHEMAS";

#[derive(Default)]
pub struct Schema {
    lines: BTreeSet<String>,
    /// The full paths of the types that have their lines.
    described_types: BTreeSet<&'static str>,
}

impl Schema {
    /// Adds `T` and every type inside it.
    pub fn add_type<T: DeserializeOwned>(&mut self, purpose: &str) -> &mut Self {
        let description = self.describe_part(find_shape::<T>, &[]);
        self.lines.insert(format!("{purpose:?} = {description}"));
        self
    }

    /// Adds a sample of an encoding that its type does not show.
    pub fn add_bytes(&mut self, purpose: &str, bytes: &[u8]) -> &mut Self {
        let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        self.lines.insert(format!("{purpose:?} = 0x{digits}"));
        self
    }

    /// Panics unless the schema is the snapshot `name` of this binary's version, and extends the previous one.
    pub fn assert_snapshot(&self, name: &str) {
        let max = VersionRange::SUPPORTED.max;
        let previous_version = Version(max.0 - 1);
        let path = get_snapshot_path(max, name);
        if std::env::var_os(UPDATE_VARIABLE).is_some() {
            fs::create_dir_all(path.parent().expect("it is in a directory")).unwrap();
            fs::write(&path, String::from_iter(self.lines.iter().flat_map(|it| [it, "\n"])))
                .unwrap();
        }
        let previous = read_lines(&get_snapshot_path(previous_version, name));
        let expected = read_lines(&path);
        let removed = Vec::from_iter(expected.difference(&self.lines));
        let added = Vec::from_iter(self.lines.difference(&expected));
        assert!(
            removed.is_empty() && added.is_empty(),
            "the encodings differ from {}. If version {max} is released, raise \
             VersionRange::SUPPORTED first, and gate what is new. Then run `make schemas`.\n\
             Removed: {removed:#?}\nAdded: {added:#?}",
            path.display()
        );
        let lost = Vec::from_iter(previous.difference(&self.lines));
        assert!(
            lost.is_empty(),
            "version {max} must still decode these parts of version {previous_version}: {lost:#?}"
        );
    }

    /// Returns how the part at `path` appears in the line of its parent.
    fn describe_part(&mut self, find_shape: fn(&[usize]) -> Shape, path: &[usize]) -> String {
        let Shape { kind, names } = find_shape(path);
        // Each use of a generic type has other contents, so it is written out.
        let names = names.filter(|(_, full_name)| !full_name.contains('<'));
        if let Some((name, full_name)) = names
            && !self.described_types.insert(full_name)
        {
            return name.into();
        }
        let mut describe_child = |index| self.describe_part(find_shape, &[path, &[index]].concat());
        let mut describe_members = |names: &[&str]| {
            let members = names.iter().enumerate();
            Vec::from_iter(
                members.map(|(index, name)| format!("{name}: {}", describe_child(index))),
            )
        };
        let description = match kind {
            Kind::Struct(fields) => format!("{{ {} }}", describe_members(fields).join(", ")),
            Kind::Enum(variants) => match (describe_members(variants), names) {
                (variants, None) => format!("<{}>", variants.join(" | ")),
                (variants, Some((name, _))) => {
                    let variants = variants.iter().enumerate();
                    self.lines
                        .extend(variants.map(|(index, it)| format!("{name} #{index:02} {it}")));
                    return name.into();
                }
            },
            Kind::Primitive(name) => name.into(),
            Kind::Newtype => describe_child(0),
            Kind::Option => format!("Option<{}>", describe_child(0)),
            Kind::Sequence => format!("[{}]", describe_child(0)),
            Kind::Map => format!("Map<{}, {}>", describe_child(0), describe_child(1)),
            Kind::Tuple(length) => match &Vec::from_iter((0..length).map(describe_child))[..] {
                [first, others @ ..] if length > 2 && others.iter().all(|it| it == first) => {
                    format!("[{first}; {length}]")
                }
                elements => format!("({})", elements.join(", ")),
            },
        };
        let Some((name, _)) = names else { return description };
        self.lines.insert(format!("{name} = {description}"));
        name.into()
    }
}

fn get_snapshot_path(version: Version, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("snapshots/v{version}/{name}.txt"))
}

/// A snapshot that does not exist has no lines.
fn read_lines(path: &Path) -> BTreeSet<String> {
    fs::read_to_string(path).unwrap_or_default().lines().map(Into::into).collect()
}

#[cfg(test)]
#[allow(dead_code, reason = "the types are only described")]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;

    use super::*;

    #[derive(Deserialize)]
    enum Message {
        Ping,
        Forward(u32, Box<Message>),
        Data { page: Page, result: Result<Option<Id>, String> },
    }

    #[derive(Deserialize)]
    struct Id([u8; 4]);

    #[derive(Deserialize)]
    #[serde(try_from = "BTreeMap<u64, Vec<Flag>>")]
    struct Page;

    #[derive(Deserialize)]
    enum Flag {
        Clear,
        Set(bool),
    }

    impl TryFrom<BTreeMap<u64, Vec<Flag>>> for Page {
        type Error = &'static str;

        fn try_from(_: BTreeMap<u64, Vec<Flag>>) -> Result<Self, Self::Error> {
            Err("no page is valid")
        }
    }

    #[test]
    fn schema_has_every_variant_also_behind_recursion_and_validation() {
        let expected = [
            "\"message\" = Message",
            "Flag #00 Clear: ()",
            "Flag #01 Set: bool",
            "Id = [u8; 4]",
            "Message #00 Ping: ()",
            "Message #01 Forward: (u32, Message)",
            "Message #02 Data: { page: Map<u64, [Flag]>, result: <Ok: Option<Id> | Err: string> }",
        ];
        assert_eq!(
            Vec::from_iter(&Schema::default().add_type::<Message>("message").lines),
            expected
        );
    }
}
