//! The table of mutations in `rules/`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::workspace::SIMULATOR_PACKAGE;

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
    /// The test that detects the mutation: a script of the simulator, or `PACKAGE NAME`. Without one,
    /// the random seeds are searched, since any change of the protocol changes every seed's schedule.
    pub test: Option<String>,
    /// A failed assertion counts as a detection. Otherwise the simulator needs a failed checker.
    #[serde(default)]
    pub is_assertion_sufficient: bool,
    /// The mutations that are active together with this one. Its test must pass with each alone.
    #[serde(default)]
    pub combined_with: Vec<String>,
    #[serde(default)]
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

impl Mutation {
    /// Returns the value of the switch variable that activates this mutation.
    pub fn get_switch_value(&self) -> String {
        [std::slice::from_ref(&self.name), &self.combined_with].concat().join(",")
    }

    /// Returns the package and the name of `test`.
    pub fn get_test(&self) -> Option<(&str, &str)> {
        let test = self.test.as_deref()?;
        Some(test.split_once(' ').unwrap_or((SIMULATOR_PACKAGE, test)))
    }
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
        for Mutation { name, .. } in &table.mutations {
            ensure!(names.insert(name), "two mutations are named {name}");
        }
        for Mutation { name, edits, combined_with, redundancy, test, .. } in &table.mutations {
            ensure!(edits.len() + combined_with.len() > 0, "mutation {name} has no edits");
            ensure!(redundancy.is_none() || test.is_none(), "redundant mutation {name} has a test");
            for other in combined_with {
                ensure!(names.contains(other), "mutation {name} is combined with unknown {other}");
            }
        }
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workspace::TESTED_PACKAGES;

    #[test]
    fn every_test_of_the_table_exists() -> Result<()> {
        let workspace_directory = crate::get_workspace_directory();
        let mut package_sources = std::collections::BTreeMap::new();
        for mutation in &Table::load(&workspace_directory)?.mutations {
            let Some((package, test)) = mutation.get_test() else { continue };
            let is_built = package == SIMULATOR_PACKAGE || TESTED_PACKAGES.contains(&package);
            ensure!(is_built, "mutation {}: {package} is not in TESTED_PACKAGES", mutation.name);
            let sources = package_sources.entry(package.to_owned()).or_insert_with(|| {
                let entries =
                    walkdir::WalkDir::new(workspace_directory.join("crates").join(package));
                let files = entries.into_iter().flatten();
                files.filter_map(|file| fs::read_to_string(file.path()).ok()).collect::<String>()
            });
            let exists = sources.contains(&format!("fn {test}("));
            ensure!(exists, "mutation {}: {package} has no test {test}", mutation.name);
        }
        Ok(())
    }
}
