//! The steps of `torpor init --restore` that follow the creation of the regions. The stores need none of them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use torpor_proto::placement::{NodeInfo, NodeRole, PlacementRequest, PlacementResponse, Topology};
use torpor_proto::restore::{LoadProgress, RestoreDescription, RestoreRequest, RestoreSource};
use torpor_proto::{ClusterId, Error, NodeId};

use super::client::{
    Endpoint, Endpoints, compute_retry_interval, create_unexpected_error, retry_attempt,
};
use super::init::{InitOptions, InitProgress};

const RESUMPTION_ADVICE: &str =
    "the stores keep trying, so remove the cause and run the same command again";

/// What a store answers about its first start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StartupState {
    /// With its phase, which precedes or follows the loading.
    Waiting(String),
    Loading(LoadProgress),
    Serving,
}

/// A cluster whose regions have been created from a backup, by a command that did not finish.
pub struct UnconfirmedRestore {
    pub cluster: ClusterId,
    pub source: RestoreSource,
}

pub struct RestoreOutcome {
    pub topology: Topology,
    /// They do not answer. Their regions serve, with the other two replicas.
    pub absent_stores: Vec<NodeInfo>,
}

pub(super) async fn describe_restore(
    endpoints: &Endpoints,
    cluster: ClusterId,
    timeout: Option<Duration>,
) -> Result<RestoreDescription, Error> {
    let request = PlacementRequest::Restore(RestoreRequest::Describe);
    match retry_attempt(timeout, async || endpoints.call_placement(cluster, request.clone()).await)
        .await?
    {
        PlacementResponse::Restore(description) => Ok(*description),
        _ => Err(create_unexpected_error()),
    }
}

/// Returns `None` in every other state of the members, which [`init_cluster`](super::init::init_cluster) explains.
pub async fn find_unconfirmed_restore(options: &InitOptions) -> Result<Option<UnconfirmedRestore>> {
    let endpoints = Endpoints::parse(&options.endpoints, options.credentials.clone())?;
    let descriptions = join_all(endpoints.list.iter().map(Endpoint::describe_node)).await;
    let mut descriptions = descriptions.into_iter().flatten();
    let cluster =
        descriptions.find(|it| it.has_regions && it.supports_restore()).and_then(|it| it.cluster);
    let Some(cluster) = cluster.filter(|it| options.cluster_id.is_none_or(|id| id == *it)) else {
        return Ok(None);
    };
    Ok(match describe_restore(&endpoints, cluster, Some(options.timeout)).await {
        // The cluster's version is older.
        Err(Error::InvalidArgument(_)) => None,
        result => result?.unconfirmed_source.map(|source| UnconfirmedRestore { cluster, source }),
    })
}

/// Returns once every store that answers has loaded its regions, and every region has a leader. Fails at a
/// store's permanent failure, and after any other obstacle has lasted for `options.timeout`.
pub async fn wait_for_restore(
    options: &InitOptions,
    cluster: ClusterId,
    report: impl Fn(InitProgress),
) -> Result<RestoreOutcome> {
    let endpoints = Endpoints::parse(&options.endpoints, options.credentials.clone())?;
    let call_placement = async |request: PlacementRequest| {
        let attempt = async || endpoints.call_placement(cluster, request.clone()).await;
        retry_attempt(Some(options.timeout), attempt).await
    };
    let (start_time, mut clients) = (Instant::now(), BTreeMap::new());
    let mut tracker = RestoreTracker::new(options.timeout);
    loop {
        let PlacementResponse::Status(status) = call_placement(PlacementRequest::GetStatus).await?
        else {
            bail!(create_unexpected_error());
        };
        let nodes = Vec::from_iter(status.nodes.into_iter().map(|node| node.info));
        let topology = Topology { cluster, nodes, region_count: status.regions.total };
        for store in topology.list_nodes(NodeRole::Store) {
            let address = &store.addresses.client;
            if !clients.contains_key(address) {
                clients.insert(
                    address.clone(),
                    Endpoint::parse(address, options.credentials.clone())?,
                );
            }
        }
        let calls = topology.list_nodes(NodeRole::Store).map(async |store| {
            (store, clients[&store.addresses.client].describe_startup(cluster).await)
        });
        let states = join_all(calls).await;
        let has_leaders = status.regions.total > 0 && status.regions.leaderless == 0;
        let is_finished = tracker.record_states(start_time.elapsed(), &states, has_leaders)?;
        report(tracker.get_progress());
        if is_finished {
            call_placement(PlacementRequest::Restore(RestoreRequest::Confirm)).await?;
            let absent = states.iter().filter(|(_, state)| state.is_err());
            let absent_stores = absent.map(|(store, _)| (*store).clone()).collect();
            return Ok(RestoreOutcome { topology, absent_stores });
        }
        tokio::time::sleep(compute_retry_interval(start_time.elapsed())).await;
    }
}

/// Judges the stores' answers. It has no I/O.
struct RestoreTracker {
    timeout: Duration,
    stores: BTreeMap<NodeId, TrackedStore>,
    /// When a store was last loading.
    loading_time: Duration,
}

#[derive(Default)]
struct TrackedStore {
    loaded_bytes: u64,
    total_bytes: u64,
    is_serving: bool,
    /// When it last advanced, or had no failure.
    healthy_time: Duration,
    /// In its previous answer. A failure that this command has only found can have lost its cause since.
    failure_count: Option<u64>,
}

impl RestoreTracker {
    fn new(timeout: Duration) -> Self {
        Self { timeout, stores: BTreeMap::new(), loading_time: Duration::ZERO }
    }

    /// Returns whether the restore is finished.
    fn record_states(
        &mut self,
        now: Duration,
        states: &[(&NodeInfo, Result<StartupState, Error>)],
        has_leaders: bool,
    ) -> Result<bool> {
        self.stores.retain(|id, _| states.iter().any(|(info, _)| info.id == *id));
        for (info, state) in states {
            let store = self.stores.entry(info.id).or_default();
            store.is_serving = *state == Ok(StartupState::Serving);
            let Ok(StartupState::Loading(progress)) = state else {
                store.healthy_time = now;
                continue;
            };
            if progress.failure.is_none() || progress.loaded_bytes != store.loaded_bytes {
                store.healthy_time = now;
            }
            (store.loaded_bytes, store.total_bytes) = (progress.loaded_bytes, progress.total_bytes);
            self.loading_time = now;
            let previous_count = store.failure_count.replace(progress.failure_count);
            if let Some(failure) = &progress.failure
                && previous_count.is_some_and(|count| count < progress.failure_count)
                && (!failure.is_transient || now - store.healthy_time >= self.timeout)
            {
                let (store, cause) = (describe_store(info), &failure.cause);
                bail!("{store} cannot load the backup: {cause}; {RESUMPTION_ADVICE}");
            }
        }
        if has_leaders && states.iter().all(|it| matches!(it.1, Ok(StartupState::Serving) | Err(_)))
        {
            return Ok(true);
        }
        if now - self.loading_time < self.timeout {
            return Ok(false);
        }
        let cause = states.iter().find_map(|(info, state)| match state {
            Ok(StartupState::Waiting(phase)) => Some(format!("{}: {phase}", describe_store(info))),
            Err(error) => Some(format!("{} does not answer: {error}", describe_store(info))),
            Ok(_) => None,
        });
        let cause = cause.unwrap_or("some regions have no leader".into());
        bail!("the restore has not advanced for {:?}: {cause}; {RESUMPTION_ADVICE}", self.timeout)
    }

    fn get_progress(&self) -> InitProgress {
        let get_fraction = |store: &TrackedStore| match store.is_serving {
            true => 1.0,
            false => {
                store.loaded_bytes as f64 / store.total_bytes.max(store.loaded_bytes + 1) as f64
            }
        };
        let store_count = self.stores.len();
        let fraction = self.stores.values().map(get_fraction).sum::<f64>() / store_count as f64;
        let serving_count = self.stores.values().filter(|store| store.is_serving).count();
        InitProgress::Loading { percent: (100.0 * fraction) as u8, serving_count, store_count }
    }
}

fn describe_store(info: &NodeInfo) -> String {
    format!("store {} at {}", info.id, info.addresses.client)
}

#[cfg(test)]
mod tests {
    use torpor_proto::restore::LoadFailure;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    fn create_loading_state(
        loaded_bytes: u64,
        failure_count: u64,
        is_transient: bool,
    ) -> StartupState {
        let failure =
            (failure_count > 0).then(|| LoadFailure { is_transient, cause: "cause".into() });
        StartupState::Loading(LoadProgress {
            loaded_bytes,
            total_bytes: 100,
            failure,
            failure_count,
        })
    }

    /// The first of two stores serves.
    fn record_state(
        tracker: &mut RestoreTracker,
        timeout_count: u32,
        state: Option<StartupState>,
        has_leaders: bool,
    ) -> Result<bool> {
        let [first, second] = [4, 5].map(|id| NodeInfo {
            id: NodeId(id),
            role: NodeRole::Store,
            zone: "zone".into(),
            addresses: Default::default(),
        });
        let state = state.ok_or(Error::Unavailable("refused".into()));
        let states = [(&first, Ok(StartupState::Serving)), (&second, state)];
        tracker.record_states(timeout_count * TIMEOUT, &states, has_leaders)
    }

    #[test]
    fn loading_store_is_awaited_for_any_time_and_an_absent_one_is_not() {
        let mut tracker = RestoreTracker::new(TIMEOUT);
        for timeout_count in 0..5 {
            let state = Some(create_loading_state(50, 0, false));
            assert!(!record_state(&mut tracker, timeout_count, state, true).unwrap());
        }
        let expected = InitProgress::Loading { percent: 75, serving_count: 1, store_count: 2 };
        assert_eq!(tracker.get_progress(), expected);
        assert!(record_state(&mut tracker, 4, None, true).unwrap());
    }

    #[test]
    fn regions_without_a_leader_fail_after_the_timeout() {
        let mut tracker = RestoreTracker::new(TIMEOUT);
        assert!(!record_state(&mut tracker, 0, None, false).unwrap());
        let error = record_state(&mut tracker, 1, None, false).unwrap_err();
        assert!(error.to_string().contains("store 5 at  does not answer"), "{error}");
    }

    #[test]
    fn transient_failure_counts_only_without_progress() {
        let mut tracker = RestoreTracker::new(TIMEOUT);
        for (step, loaded_bytes, is_error) in [(1, 1, false), (2, 2, false), (3, 2, true)] {
            let state = Some(create_loading_state(loaded_bytes, step.into(), true));
            assert_eq!(record_state(&mut tracker, step, state, true).is_err(), is_error);
        }
    }

    #[test]
    fn permanent_failure_counts_once_it_has_recurred_during_this_command() {
        let mut tracker = RestoreTracker::new(TIMEOUT);
        for (failure_count, is_error) in [(7, false), (7, false), (8, true)] {
            let state = Some(create_loading_state(1, failure_count, false));
            assert_eq!(record_state(&mut tracker, 0, state, true).is_err(), is_error);
        }
    }
}
