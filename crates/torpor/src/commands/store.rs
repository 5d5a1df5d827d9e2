//! `torpor store`: runs one store.

use crate::allocator;
use crate::node_args::{self, NodeArgs};

const DEFAULT_BASE_PORT: u16 = 7400;
const MIN_HUGE_PAGE_MEMORY_BYTES: usize = 2 << 30;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// The --listen addresses of placement members or stores. Only the first start needs them
    #[arg(long, env = "TORPOR_ENDPOINTS", value_delimiter = ',', value_name = "HOST:PORT,...")]
    endpoints: Vec<String>,
    /// The number of worker threads [default: half of the cores, at most 8, and at most one for
    /// each 256MiB of --memory]
    #[arg(long = "workers", value_name = "COUNT")]
    worker_count: Option<usize>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = args.node.read_config_file()?;
    let node_options = args.node.build_options(&file, args.endpoints, DEFAULT_BASE_PORT)?;
    let mut options = file.build_store_options(node_options)?;
    options.worker_count = args.worker_count.or(options.worker_count);
    node_args::start_logging();
    if options.node.memory_bytes >= MIN_HUGE_PAGE_MEMORY_BYTES {
        allocator::restart_with_huge_pages();
    }
    allocator::start_background_purging();
    match torpor_server::run_store(&options)? {}
}
