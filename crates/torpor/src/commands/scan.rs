//! `torpor scan`.

use futures::TryStreamExt;
use torpor_api::read::build_scan_range;
use torpor_api::v1;
use torpor_client::{Key, ScanOptions, ScanPage};

use crate::client_args::{ClientArgs, ReadArgs};
use crate::format::append_row;
use crate::output::print_listing;
use crate::parse::create_bytes_parser;

#[derive(clap::Args)]
pub struct Args {
    /// Only keys that begin with this
    #[arg(long, value_parser = create_bytes_parser())]
    prefix: Option<Key>,
    /// The lower bound, inclusive in both directions
    #[arg(long, value_parser = create_bytes_parser(), value_name = "KEY")]
    start: Option<Key>,
    /// The upper bound, exclusive in both directions
    #[arg(long, value_parser = create_bytes_parser(), value_name = "KEY")]
    end: Option<Key>,
    /// The most rows to print [default: all]
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Print the rows in descending key order
    #[arg(long)]
    reverse: bool,
    /// End with a checkpoint, from which `feed --from` continues the scan
    #[arg(long)]
    checkpoint: bool,
    #[command(flatten)]
    read: ReadArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let [prefix, start, end] = [args.prefix, args.start, args.end].map(Option::unwrap_or_default);
    let range = build_scan_range(&prefix, start, end)?;
    let options = ScanOptions {
        is_reverse: args.reverse,
        limit: args.limit,
        read: args.read.build_options(),
    };
    let client = args.client.connect().await?;
    let is_json = args.client.json;
    if !args.checkpoint {
        let pages = client.scan_pages(range, options).err_into();
        return pages.try_for_each(async |page| print_page(page, is_json)).await;
    }
    let mut pages = std::pin::pin!(client.scan_with_checkpoints(range, options));
    let mut last_line = String::new();
    while let Some((page, checkpoint)) = pages.try_next().await? {
        last_line = match is_json {
            true => {
                format!("{{\"read_ts\":\"{}\",\"checkpoint\":\"{checkpoint}\"}}\n", page.read_ts)
            }
            false => format!("checkpoint {checkpoint}\n"),
        };
        print_page(page, is_json)?;
    }
    print_listing(last_line.as_bytes())
}

fn print_page(page: ScanPage, is_json: bool) -> anyhow::Result<()> {
    let mut output = Vec::new();
    for scanned in page.rows {
        let row = v1::Row::from_row(scanned.row, scanned.store);
        append_row(&mut output, &row, Some(page.read_ts), is_json);
    }
    print_listing(&output)
}
