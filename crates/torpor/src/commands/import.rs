//! `torpor import`.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use torpor_bulk::{CsvOptions, Format, ImportOptions, InputOptions, check_rows, import_rows};

use crate::bulk::{FormatName, format_amount, show_progress};
use crate::client_args::ClientArgs;
use crate::output::{print_json, print_line, print_notice};
use crate::parse::create_path_parser;

#[derive(clap::Args)]
#[command(after_help = r#"Input:
  CSV with a header that names the columns key and value, or JSON Lines such as {"key": "a", "value": "1"}.
  Binary data goes in key_base64 and value_base64. The import is not atomic, and can be run again."#)]
pub struct Args {
    /// The file, or - for standard input
    #[arg(value_parser = create_path_parser())]
    file: PathBuf,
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
    /// The CSV file has no header, and two columns: the key and the value
    #[arg(long, conflicts_with_all = ["key_column", "value_column"])]
    no_header: bool,
    /// The CSV column of the keys [default: key]
    #[arg(long, value_name = "NAME")]
    key_column: Option<String>,
    /// The CSV column of the values [default: value]
    #[arg(long, value_name = "NAME")]
    value_column: Option<String>,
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

fn open_input(path: &Path) -> Result<Box<dyn Read + Send>> {
    if path == Path::new("-") {
        return Ok(Box::new(std::io::stdin()));
    }
    Ok(Box::new(
        std::fs::File::open(path).with_context(|| format!("cannot open {}", path.display()))?,
    ))
}

pub async fn run(args: Args) -> Result<()> {
    let file = open_input(&args.file)?;
    let Args { delimiter, key_column, value_column, encoding, .. } = args;
    let is_tsv = args.file.extension().is_some_and(|it| it.eq_ignore_ascii_case("tsv"));
    let delimiter = delimiter.or((args.no_header && is_tsv).then_some(b'\t'));
    let input = InputOptions {
        format: args.format.map(Format::from).or(Format::from_path(&args.file)),
        encoding,
        csv: CsvOptions { delimiter, is_headerless: args.no_header, key_column, value_column },
    };
    let summary = if args.dry_run {
        check_rows(file, &input)?
    } else {
        let client = args.client.connect().await?;
        let options = ImportOptions { input, is_if_absent: args.if_absent };
        show_progress(async |progress| import_rows(&client, file, options, progress).await).await?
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
