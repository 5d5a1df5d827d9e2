//! `torpor import`.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use torpor_bulk::{
    CsvOptions, FieldOptions, Format, Input, InputOptions, check_inputs, import_inputs,
};
use torpor_client::BulkCommand;

use crate::bulk::{FormatName, format_amount, show_progress};
use crate::client_args::ClientArgs;
use crate::output::{print_json, print_line, print_notice};
use crate::parse::create_path_parser;

#[derive(clap::Args)]
#[command(after_help = r#"Input:
  CSV with a header that names the columns key and value, or JSON Lines such as {"key": "a", "value": "1"}.
  Binary data goes in key_base64 and value_base64. The import is not atomic, and can be run again.

Example, for a file with other columns or fields:
  torpor import events.csv --key-prefix event/ --key-field shipment --key-field time --whole-row"#)]
pub struct Args {
    /// The files, each with its own header, or - for standard input. A later row of a key wins
    #[arg(required = true, value_name = "FILE", value_parser = create_path_parser())]
    files: Vec<PathBuf>,
    /// Leave the keys that already exist unchanged
    #[arg(long)]
    if_absent: bool,
    /// Only check every row, without a cluster
    #[arg(long)]
    dry_run: bool,
    /// [default: by the extension, or else by the first character]
    #[arg(long, value_enum, ignore_case = true)]
    format: Option<FormatName>,
    /// The text encoding of a file without a byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_name = "LABEL")]
    encoding: Option<String>,
    /// The CSV delimiter: one character, or `tab` [default: that of the header or the first row]
    #[arg(long, value_parser = parse_delimiter, value_name = "CHARACTER")]
    delimiter: Option<u8>,
    /// The CSV file has no header. Its columns are the key and the value, or are named by their numbers, from 1
    #[arg(long)]
    no_header: bool,
    /// The CSV column or JSON field of the keys. Repeat it to join several
    #[arg(long, visible_alias = "key-field", value_name = "NAME", default_value = "key")]
    key_column: Vec<String>,
    /// The character between several key fields
    #[arg(long, value_name = "CHARACTER", default_value = "/")]
    key_separator: char,
    /// The text before every key
    #[arg(long, value_name = "TEXT")]
    key_prefix: Option<String>,
    /// The CSV column or JSON field of the values
    #[arg(long, visible_alias = "value-field", value_name = "NAME", default_value = "value")]
    value_column: String,
    /// Store the whole row as the value, as a JSON object
    #[arg(long, conflicts_with = "value_column")]
    whole_row: bool,
    #[command(flatten)]
    client: ClientArgs,
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("expected `tab`, or one ASCII character other than a quote or a line break"),
    }
}

fn is_standard_input(path: &Path) -> bool {
    path == Path::new("-")
}

fn describe_open_error(path: &Path) -> String {
    format!("cannot open {}", path.display())
}

fn open_reader(path: &Path) -> Result<Box<dyn Read>> {
    if is_standard_input(path) {
        return Ok(Box::new(std::io::stdin()));
    }
    Ok(Box::new(std::fs::File::open(path).with_context(|| describe_open_error(path))?))
}

pub async fn run(args: Args) -> Result<()> {
    let Args { files, delimiter, key_column, value_column, encoding, no_header, format, .. } = args;
    // A mistyped name writes nothing. Each file opens only in its turn, since it can be a pipe.
    for path in files.iter().filter(|path| !is_standard_input(path)) {
        path.metadata().with_context(|| describe_open_error(path))?;
    }
    let csv = CsvOptions { delimiter, is_headerless: no_header };
    let fields = FieldOptions {
        key_names: key_column,
        key_prefix: args.key_prefix.unwrap_or_default(),
        key_separator: args.key_separator,
        value_name: (!args.whole_row).then_some(value_column),
    };
    let needs_names = files.len() > 1;
    let inputs = files.into_iter().map(move |path| {
        let is_tsv = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("tsv"));
        let delimiter = delimiter.or((no_header && is_tsv).then_some(b'\t'));
        let options = InputOptions {
            format: format.map(Format::from).or(Format::from_path(&path)),
            encoding: encoding.clone(),
            csv: CsvOptions { delimiter, ..csv },
            fields: fields.clone(),
        };
        let name = needs_names.then(|| path.display().to_string());
        Ok(Input { name, reader: open_reader(&path)?, options })
    });
    let summary = if args.dry_run {
        check_inputs(inputs)?
    } else {
        let client = args.client.connect_for_command(BulkCommand::Import).await?;
        show_progress(async |progress| {
            import_inputs(&client, inputs, args.if_absent, progress).await
        })
        .await?
    };
    summary.notices.iter().for_each(|notice| print_notice(format!("notice: {notice}")));
    if args.client.json {
        return print_json(&serde_json::json!({
            "rows": summary.row_count, "bytes": summary.byte_count, "written": summary.written_count
        }));
    }
    let amount = format_amount(summary.row_count, summary.byte_count);
    print_line(format!("Read {amount}; wrote {}", indicatif::HumanCount(summary.written_count)))
}
