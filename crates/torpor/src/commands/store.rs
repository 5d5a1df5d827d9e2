//! `torpor store`: runs one store.

use crate::allocator;
use crate::node_args::{self, NodeArgs};

const DEFAULT_BASE_PORT: u16 = 7400;
const MIN_HUGE_PAGE_MEMORY_BYTES: usize = 2 << 30;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let settings = args.node.resolve_settings()?;
    let options = settings.build_store_options(settings.build_node_options(DEFAULT_BASE_PORT)?)?;
    node_args::start_logging(&settings);
    if options.node.memory_bytes >= MIN_HUGE_PAGE_MEMORY_BYTES {
        allocator::restart_with_huge_pages();
    } else {
        allocator::restart_with_small_footprint();
    }
    allocator::start_background_purging();
    match torpor_server::run_store(&options)? {}
}
