//! The configuration file, the environment variables and the flags of a node, and completions.

use std::fs;

use crate::harness::{build_command, run_command};
use crate::security::run_in_directory;

#[tokio::test]
async fn flag_overrides_variable_which_overrides_a_file_with_bom_and_crlf() {
    let directory = tempfile::tempdir().unwrap();
    let text =
        "\u{feff}data_dir = 'data'\r\nzone = 'a'\r\n\r\n[tuning]\r\nleader_timeout = '1ms'\r\n";
    fs::write(directory.path().join("node.toml"), text).unwrap();
    let mut command = build_command(["store"]);
    command.current_dir(&directory).env("TORPOR_CONFIG", "node.toml");
    // Each value is too small, so the error shows which one the store took.
    run_command(&mut command, b"").await.assert_error(&["leader_timeout is 1ms"]);
    command.env("TORPOR_LEADER_TIMEOUT", "2ms");
    run_command(&mut command, b"").await.assert_error(&["leader_timeout is 2ms"]);
    command.args(["--leader-timeout", "3ms"]);
    run_command(&mut command, b"").await.assert_error(&["leader_timeout is 3ms"]);
}

#[tokio::test]
async fn flag_turns_off_insecure_from_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let text = "data_dir = 'data'\nzone = 'a'\ninsecure = true\nlisten = '0.0.0.0:0'\n";
    fs::write(directory.path().join("node.toml"), text).unwrap();
    let run = async |line| run_in_directory(directory.path(), line).await;
    run("placement --config node.toml").await.assert_error(&["wildcard address"]);
    run("placement --config node.toml --insecure=false").await.assert_error(&["needs TLS"]);
}

#[tokio::test]
async fn unknown_key_or_malformed_value_is_named_with_its_line() {
    let directory = tempfile::tempdir().unwrap();
    for (text, expected) in [
        ("zone = 'a'\ntls_directory = 'x'", "unknown field `tls_directory`"),
        ("[tuning]\nsplit_size = '1MB'", "unknown field `split_size`"),
        ("zone = 'a'\nmemory = 'much'", "memory = 'much'"),
    ] {
        fs::write(directory.path().join("node.toml"), text).unwrap();
        let output = run_in_directory(directory.path(), "placement --config node.toml").await;
        output.assert_error(&["node.toml", "line 2", expected]);
    }
}

#[tokio::test]
async fn every_node_flag_has_a_variable_a_key_and_a_row_in_the_manual() {
    let manual = include_str!("../../../../docs/configuration.md");
    let directory = tempfile::tempdir().unwrap();
    let run = async |line| run_in_directory(directory.path(), line).await;
    let mut known_keys = String::new();
    for text in ["unknown = 1", "tuning.unknown = 1"] {
        fs::write(directory.path().join("node.toml"), text).unwrap();
        known_keys += &run("store --config node.toml").await.stderr;
    }
    let help = run("store --help").await.stdout;
    let flags =
        help.lines().filter_map(|line| line.strip_prefix("      --")?.split([' ', '[']).next());
    let keys: Vec<_> =
        flags.filter(|flag| *flag != "config").map(|flag| flag.replace('-', "_")).collect();
    assert!(keys.len() > 20, "{help}");
    for key in keys {
        assert!(help.contains(&format!("TORPOR_{}=", key.to_uppercase())), "{key} has no variable");
        assert!(known_keys.contains(&format!("`{key}`")), "{key} is no key of the file");
        assert!(manual.contains(&format!("`{key}`")), "{key} is not in docs/configuration.md");
    }
}

#[tokio::test]
async fn bash_completes_a_subcommand_and_other_shells_get_a_script() {
    for shell in ["zsh", "fish"] {
        let output = run_command(&mut build_command(["completions", shell]), b"").await;
        assert!(output.assert_success().contains("tls-dir"));
    }
    let script = r#"source <("$0" completions bash); COMP_WORDS=(torpor cert cl); COMP_CWORD=2
        _torpor torpor cl cert; echo "${COMPREPLY[@]}""#;
    let mut bash = tokio::process::Command::new("bash");
    let output = bash.args(["-c", script, crate::harness::BINARY]).output().await.unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "client\n");
}
