//! `torpor put`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use torpor_client::{Expiry, Key, Mutation, Timestamp, Value};
use torpor_proto::limits::{MAX_VALUE_BYTES, check_key};

use crate::client_args::{ClientArgs, WriteArgs};
use crate::format::{JsonObject, describe_commit_timestamp};
use crate::output::{print_json, print_line};
use crate::parse::{create_bytes_parser, parse_duration, read_bounded};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Args {
    #[arg(value_parser = create_bytes_parser())]
    key: Key,
    #[arg(value_parser = create_bytes_parser(), required_unless_present = "value_file")]
    value: Option<Value>,
    /// Read the value from this file, or from standard input for -
    #[arg(long, value_name = "FILE", conflicts_with = "value")]
    value_file: Option<PathBuf>,
    /// Delete the key this long after the commit, unless it is overwritten first
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    ttl: Option<Duration>,
    #[command(flatten)]
    write: WriteArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    check_key(&args.key)?;
    let value = match &args.value_file {
        Some(path) => read_value(path)?.into(),
        None => args.value.unwrap_or_default(),
    };
    let put = Mutation::create_put(args.key, value, args.ttl.map(Expiry::from_ttl));
    let commit_ts = args.write.write(&args.client.connect().await?, put).await?;
    print_commit(commit_ts, args.client.json)
}

fn read_value(path: &Path) -> Result<Vec<u8>> {
    if path == Path::new("-") {
        return read_bounded(std::io::stdin(), "the value", MAX_VALUE_BYTES);
    }
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    read_bounded(file, "the value", MAX_VALUE_BYTES)
}

pub(super) fn print_commit(commit_ts: Timestamp, is_json: bool) -> Result<()> {
    let result = if is_json {
        print_json(&JsonObject::default().add_timestamp("commit_ts", commit_ts.0))
    } else {
        print_line(format_args!("committed at {}", describe_commit_timestamp(commit_ts)))
    };
    result.with_context(|| format!("the write has committed at {commit_ts}"))
}
