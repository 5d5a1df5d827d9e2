//! `torpor store`: runs one store.

use std::sync::Arc;

use futures::future::BoxFuture;
use torpor_bulk::BackupAgent;
use torpor_client::{ClientConfig, NamedFeed, Timestamp, Value};
use torpor_server::{BackupService, StoreEndpoint};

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
        torpor_server::enable_page_purges(allocator::purge_unused_pages);
    }
    allocator::start_background_purging();
    match torpor_server::run_store(&options, create_backup_service, torpor_bulk::load_replicas)? {}
}

struct AgentService(Arc<BackupAgent>);

impl BackupService for AgentService {
    fn run_job(&self, job: Value, is_restore: bool) -> BoxFuture<'static, Value> {
        Box::pin(self.0.clone().run_job(job, is_restore))
    }

    fn handle_feeds(&self, feeds: &[NamedFeed], now_ts: Timestamp) {
        self.0.clone().handle_feeds(feeds, now_ts);
    }
}

fn create_backup_service(endpoint: StoreEndpoint) -> Box<dyn BackupService> {
    let StoreEndpoint { address, cluster, zone, credentials } = endpoint;
    let (cluster_id, zone) = (Some(cluster), Some(zone));
    let config = ClientConfig { cluster_id, zone, credentials, ..ClientConfig::new([address]) };
    Box::new(AgentService(BackupAgent::new(config)))
}
