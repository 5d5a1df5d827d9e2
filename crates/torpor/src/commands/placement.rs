//! `torpor placement`: runs one member of the placement service.

use crate::allocator;
use crate::node_args::{self, NodeArgs};

const DEFAULT_BASE_PORT: u16 = 7500;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let settings = args.node.resolve_settings()?;
    let options = settings.build_node_options(DEFAULT_BASE_PORT)?;
    node_args::start_logging(&settings);
    allocator::start_background_purging();
    match torpor_server::run_placement(&options, settings.get_split_bytes())? {}
}
