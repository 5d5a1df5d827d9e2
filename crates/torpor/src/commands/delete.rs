//! `torpor delete`.

use torpor_client::Key;
use torpor_proto::limits::check_key;

use crate::client_args::ClientArgs;
use crate::parse::create_bytes_parser;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = create_bytes_parser())]
    key: Key,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    check_key(&args.key)?;
    let commit_ts = args.client.connect().await?.delete(args.key).await?;
    super::put::print_commit(commit_ts, args.client.json)
}
