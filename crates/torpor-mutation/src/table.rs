//! The table of mutations in `rules/`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    #[serde(default, rename = "mutation")]
    pub mutations: Vec<Mutation>,
    /// Assertions of the product that are disabled in every run, so that they cannot stop it before
    /// a checker has seen the wrong answer.
    #[serde(default, rename = "disabled_assertion")]
    pub disabled_assertions: Vec<Edit>,
}

/// The removal of one rule.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutation {
    pub name: String,
    pub rule: String,
    /// The rule protects P4, P5 or recovery. For any other rule, those checkers do not count.
    #[serde(default)]
    pub is_liveness: bool,
    /// The argument why the promises hold without the rule. The mutation must then survive.
    pub redundancy: Option<String>,
    pub edits: Vec<Edit>,
}

/// Replaces one expression with another of the same type.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// Relative to `crates/`.
    pub file: String,
    pub function: String,
    /// Occurs exactly once in `function`. Whitespace and trailing commas are ignored.
    pub find: String,
    pub replace: String,
}

impl Table {
    pub fn load(workspace_directory: &Path) -> Result<Self> {
        let directory = workspace_directory.join("crates/torpor-mutation/rules");
        let mut table = Self::default();
        for entry in walkdir::WalkDir::new(directory).min_depth(1).sort_by_file_name() {
            let path = entry?.into_path();
            let part: Self = toml::from_str(&fs::read_to_string(&path)?)
                .with_context(|| format!("cannot parse {}", path.display()))?;
            table.mutations.extend(part.mutations);
            table.disabled_assertions.extend(part.disabled_assertions);
        }
        let mut names = BTreeSet::new();
        for Mutation { name, edits, .. } in &table.mutations {
            ensure!(names.insert(name), "two mutations are named {name}");
            ensure!(!edits.is_empty(), "mutation {name} has no edits");
        }
        Ok(table)
    }
}
