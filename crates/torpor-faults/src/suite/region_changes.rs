//! Splits, merges, moves and leader transfers, which run concurrently with the other faults.

use std::collections::BTreeMap;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use strum::VariantArray;
use tokio::task::JoinSet;
use torpor_client::{Client, Key, NodeId};
use torpor_local::{Node, Role};
use torpor_proto::operator::{OperatorRequest, OperatorResponse, Progress, Setting};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};

use super::testbed::{STEP_TIMEOUT, Testbed};
use crate::record::Recording;
use crate::wait::wait_until;

const OPERATOR_COUNT: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// An operator then turns to another change, and leaves this one to the scheduler.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
enum Change {
    Split,
    Merge,
    Move,
    TransferLeader,
}

/// Operators that request random changes until they are dropped.
pub struct RegionChanges {
    completed_counts: Arc<Mutex<BTreeMap<Change, u64>>>,
    _operators: JoinSet<()>,
}

impl RegionChanges {
    pub fn start(testbed: &mut Testbed) -> Self {
        let completed_counts: Arc<Mutex<BTreeMap<_, _>>> = Arc::default();
        let stores: Vec<_> = testbed.list_nodes(Role::Store).iter().map(|node| node.id).collect();
        let mut operators = JoinSet::new();
        for _ in 0..OPERATOR_COUNT {
            let (recording, stores) = (testbed.recording.clone(), stores.clone());
            let (mut rng, counts) =
                (SmallRng::seed_from_u64(testbed.rng.random()), completed_counts.clone());
            operators.spawn(async move {
                loop {
                    let change = *Change::VARIANTS.choose(&mut rng).expect("there are changes");
                    let attempt = run_change(&recording, change, &stores, &mut rng);
                    // A refusal is expected: the operators race with each other and with the faults.
                    if let Ok(Ok(())) = tokio::time::timeout(CHANGE_TIMEOUT, attempt).await {
                        *counts.lock().entry(change).or_default() += 1;
                    }
                    tokio::time::sleep(Duration::from_millis(rng.random_range(0..100))).await;
                }
            });
        }
        Self { completed_counts, _operators: operators }
    }

    /// Stops the operators once every kind of change has completed.
    pub async fn finish(self) -> Result<()> {
        wait_until("every kind of region change has completed", STEP_TIMEOUT, async || {
            let counts = self.completed_counts.lock();
            ensure!(counts.len() == Change::VARIANTS.len(), "the counts are {counts:?}");
            println!("completed region changes: {counts:?}");
            Ok(())
        })
        .await
    }
}

/// Succeeds only if the change was needed, and has completed.
async fn run_change(
    recording: &Recording,
    change: Change,
    stores: &[u32],
    rng: &mut SmallRng,
) -> Result<()> {
    let (client, key_space) = (&recording.clients[0], &recording.key_space);
    let key = Key::from(key_space.keys[key_space.choose_skewed_index(rng)].clone());
    let location = get_progress(client, OperatorRequest::Locate(key.clone())).await?;
    let region = location.region.context("Locate returned no region")?;
    let request = match change {
        Change::Split => OperatorRequest::Split(key),
        Change::Merge => OperatorRequest::Merge(region.range.start),
        Change::Move => {
            OperatorRequest::Move { key, to: NodeId(*stores.choose(rng).context("no store")?) }
        }
        Change::TransferLeader => {
            let to = region.voters.choose(rng).context("no voter")?.store;
            OperatorRequest::TransferLeader { key, to }
        }
    };
    ensure!(get_progress(client, request.clone()).await?.remaining_count > 0, "nothing to change");
    while get_progress(client, request.clone()).await?.remaining_count > 0 {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

impl Testbed {
    /// The suite derives which regions lose their majority from where the replicas were before.
    pub async fn disable_balancing(&self) -> Result<()> {
        let request = OperatorRequest::UpdateSettings(vec![Setting::Balancing(false)]);
        let attempt = async || call_operator(&self.get_client(), request.clone()).await;
        wait_until("balancing is disabled", STEP_TIMEOUT, attempt).await.map(drop)
    }

    /// Kills `store` for good, and waits until its replicas have been rebuilt elsewhere.
    pub async fn remove_store(&mut self, store: &Node) -> Result<()> {
        self.kill_nodes(from_ref(store)).await?;
        wait_until("the removed store's replicas are rebuilt", STEP_TIMEOUT, async || {
            let request = OperatorRequest::Remove(NodeId(store.id));
            let progress = get_progress(&self.get_client(), request).await?;
            ensure!(progress.remaining_count == 0, "{progress:?}");
            Ok(())
        })
        .await
    }
}

async fn call_operator(client: &Client, request: OperatorRequest) -> Result<OperatorResponse> {
    let request = PlacementRequest::Operate(request);
    match client.get_router().call_placement(request, CALL_TIMEOUT).await? {
        PlacementResponse::Operator(response) => Ok(response),
        response => bail!("an operator's request was answered with {response:?}"),
    }
}

async fn get_progress(client: &Client, request: OperatorRequest) -> Result<Progress> {
    match call_operator(client, request).await? {
        OperatorResponse::Progress(progress) => Ok(progress),
        response => bail!("a request for a change was answered with {response:?}"),
    }
}
