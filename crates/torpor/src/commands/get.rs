//! `torpor get`.

use std::io::IsTerminal;

use anyhow::Result;
use torpor_api::v1;
use torpor_client::Key;
use torpor_proto::limits::check_key;

use crate::client_args::{ClientArgs, ReadArgs};
use crate::format::{append_row, escape_bytes};
use crate::output::{print_bytes, print_line, print_notice};
use crate::parse::create_bytes_parser;

#[derive(clap::Args)]
pub struct Args {
    /// Several keys are read in one snapshot
    #[arg(value_parser = create_bytes_parser(), required = true, value_name = "KEY")]
    keys: Vec<Key>,
    #[command(flatten)]
    read: ReadArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    args.keys.iter().try_for_each(|key| check_key(key))?;
    let client = args.client.connect().await?;
    let options = args.read.build_options();
    let results = match &args.keys[..] {
        [key] => vec![client.get_with(key.clone(), options).await?],
        keys => client.get_many(keys, options).await?.results,
    };

    let (is_json, is_single_key) = (args.client.json, args.keys.len() == 1);
    let mut output = Vec::new();
    for (key, result) in args.keys.into_iter().zip(results) {
        let read_ts = result.read_ts;
        let row = v1::Row::from_result(key, result);
        match &row.value {
            None if !is_json => print_notice(format_args!("{} is absent", escape_bytes(&row.key))),
            Some(value) if !is_json && is_single_key => return print_value(value),
            _ => append_row(&mut output, &row, read_ts, is_json),
        }
    }
    print_bytes(&output)
}

/// A pipe or a file gets the exact bytes, and a newline.
fn print_value(value: &[u8]) -> Result<()> {
    if std::io::stdout().is_terminal() {
        print_line(escape_bytes(value))
    } else {
        print_bytes(&[value, b"\n"].concat())
    }
}
