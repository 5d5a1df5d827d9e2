//! Puts every edit into the source at once, each behind a run-time switch, so that one build serves
//! all mutations.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::table::{Edit, Table};

/// The environment variable that lists the active mutations, separated by commas.
pub const SWITCH_VARIABLE: &str = "TORPOR_MUTATION";

/// An edit at the byte `range` of its file, active while the expression `condition` holds.
struct GuardedEdit<'a> {
    range: Range<usize>,
    condition: String,
    replacement: &'a str,
}

/// Returns the new content of every edited file, or an error that lists each edit that does not apply.
pub fn patch_sources(
    workspace_directory: &Path,
    table: &Table,
) -> Result<BTreeMap<PathBuf, String>> {
    let switched_edits = table.mutations.iter().flat_map(|mutation| {
        let name = mutation.name.as_str();
        mutation.edits.iter().map(move |edit| (name, create_condition(name), edit))
    });
    let permanent_edits =
        table.disabled_assertions.iter().map(|edit| ("disabled_assertion", "true".into(), edit));
    let mut files = BTreeMap::<PathBuf, (String, Vec<GuardedEdit<'_>>)>::new();
    let mut errors = Vec::new();
    for (name, condition, edit) in switched_edits.chain(permanent_edits) {
        let path = workspace_directory.join("crates").join(&edit.file);
        let location = fs::read_to_string(&path)
            .context("cannot read the file")
            .and_then(|source| Ok((locate_edit(&source, edit)?, source)));
        match location {
            Ok((range, source)) => {
                let (_, edits) = files.entry(path).or_insert((source, Vec::new()));
                edits.push(GuardedEdit { range, condition, replacement: &edit.replace });
            }
            Err(error) => errors.push(format!("{name}: {}: {error:#}", edit.file)),
        }
    }
    ensure!(errors.is_empty(), "update crates/torpor-mutation/rules:\n{}", errors.join("\n"));
    Ok(files
        .into_iter()
        .map(|(path, (source, edits))| (path, apply_edits(source, edits)))
        .collect())
}

fn create_condition(name: &str) -> String {
    format!(
        "{{ static IS_ACTIVE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| \
         std::env::var({SWITCH_VARIABLE:?}).is_ok_and(|names| \
         names.split(',').any(|name| name == {name:?}))); *IS_ACTIVE }}"
    )
}

/// Only inserts text around each expression, so edits may nest and line numbers stay the same.
fn apply_edits(mut source: String, edits: Vec<GuardedEdit<'_>>) -> String {
    let mut insertions = Vec::new();
    for GuardedEdit { range, condition, replacement } in edits {
        let prefix = format!("(if {condition} {{ {replacement} }} else {{ ");
        insertions.push((range.start, Reverse(range.len()), prefix));
        insertions.push((range.end, Reverse(usize::MAX), " })".into()));
    }
    insertions.sort();
    for (offset, _, text) in insertions.into_iter().rev() {
        source.insert_str(offset, &text);
    }
    source
}

/// Returns the byte range of `edit.find` in `source`.
fn locate_edit(source: &str, edit: &Edit) -> Result<Range<usize>> {
    let Edit { function, find, .. } = edit;
    let (text, offsets) = normalize_source(source);
    let (pattern, _) = normalize_source(find);
    let mut starts = Vec::new();
    for body in find_function_bodies(&text, function) {
        let matches = text[body.clone()].match_indices(&pattern);
        starts.extend(matches.map(|(index, _)| body.start + index));
    }
    let [start] = starts[..] else {
        bail!("function {function} has {} occurrences of `{find}`, expected 1", starts.len())
    };
    let count_characters = |characters: &[char]| pattern.matches(characters).count();
    let is_field = text[..start].ends_with('.') && !text[..start].ends_with("..");
    ensure!(
        !is_field && count_characters(&['(', '[', '{']) == count_characters(&[')', ']', '}']),
        "`{find}` is no whole expression in function {function}"
    );
    Ok(offsets[start]..offsets[start + pattern.len() - 1] + 1)
}

/// Removes what formatting can change: whitespace, comment lines and trailing commas. Returns the
/// rest, and for each of its bytes the offset in `source`.
fn normalize_source(source: &str) -> (String, Vec<usize>) {
    let (mut text, mut offsets, mut line_offset) = (String::new(), Vec::new(), 0);
    for line in source.split_inclusive('\n') {
        let code = if line.trim_start().starts_with("//") { "" } else { line };
        for (index, character) in code.char_indices().filter(|(_, it)| it.is_ascii_graphic()) {
            if matches!(character, ')' | ']' | '}') && text.ends_with(',') {
                text.pop();
                offsets.pop();
            }
            text.push(character);
            offsets.push(line_offset + index);
        }
        line_offset += line.len();
    }
    (text, offsets)
}

/// Returns the body of each function called `name` in the normalized `text`.
fn find_function_bodies(text: &str, name: &str) -> Vec<Range<usize>> {
    let find_body = |(index, header): (usize, &str)| {
        let rest = text[index + header.len()..].strip_prefix(['(', '<'])?;
        let start = text.len() - rest.len() + rest.find('{')?;
        let mut depth = 0;
        let length = text[start..].bytes().position(|byte| {
            depth += i32::from(byte == b'{') - i32::from(byte == b'}');
            depth == 0
        })?;
        Some(start..start + length)
    };
    text.match_indices(&format!("fn{name}")).filter_map(find_body).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: &str = "fn check() { a && f(\n  b,\n) }\nfn check_twice() { f(b) + f(b) }";

    fn locate(function: &str, find: &str) -> Result<Range<usize>> {
        let (function, find) = (function.into(), find.into());
        locate_edit(SOURCE, &Edit { file: String::new(), function, find, replace: String::new() })
    }

    #[test]
    fn every_edit_of_the_table_applies() -> Result<()> {
        let workspace_directory = crate::get_workspace_directory();
        patch_sources(&workspace_directory, &Table::load(&workspace_directory)?).map(drop)
    }

    #[test]
    fn edit_matches_once_in_its_function_whatever_the_formatting() {
        assert_eq!(&SOURCE[locate("check", "f(b)").unwrap()], "f(\n  b,\n)");
        assert!(locate("check_twice", "f(b)").is_err());
        assert!(locate("check_twice", "a &&").is_err());
    }

    #[test]
    fn edit_must_match_a_whole_expression() {
        let edit = |find: &str| Edit {
            file: String::new(),
            function: "run".into(),
            find: find.into(),
            replace: String::new(),
        };
        let source = "fn run() { f(self.a) }";
        assert!(locate_edit(source, &edit("self.a")).is_ok());
        assert!(locate_edit(source, &edit("a")).is_err());
        assert!(locate_edit(source, &edit("f(self")).is_err());
    }

    #[test]
    fn edits_nest() {
        let create_edit = |range, condition: &str| GuardedEdit {
            range,
            condition: condition.into(),
            replacement: "true",
        };
        assert_eq!(
            apply_edits("a && b".into(), vec![create_edit(0..1, "x"), create_edit(0..6, "y")]),
            "(if y { true } else { (if x { true } else { a }) && b })"
        );
    }
}
