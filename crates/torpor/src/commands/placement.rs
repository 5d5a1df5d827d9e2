//! `torpor placement`: runs one member of the placement service.

use crate::allocator;
use crate::node_args::{self, NodeArgs};

const DEFAULT_BASE_PORT: u16 = 7500;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// The --listen addresses of other nodes. A process with an empty data directory joins their
    /// cluster as the successor of a member, instead of waiting for `torpor init`
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    endpoints: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = args.node.read_config_file()?;
    let options = args.node.build_options(&file, args.endpoints, DEFAULT_BASE_PORT)?;
    node_args::start_logging();
    allocator::start_background_purging();
    match torpor_server::run_placement(&options, file.get_split_bytes())? {}
}
