//! What a client sends and reports after each sequence of lost replies and refusals.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use torpor_proto::request::{RegionOperation, RegionRequest, Reply, Request};
use torpor_proto::txn::{Outcome, TxnIdentity};
use torpor_proto::{Error, MonotonicTime, NodeId};
use torpor_routing::{CallError, Network, Router};

use crate::mock::{Cluster, MockNode, TIMEOUT, make_commit, make_key, run_test};

const HOUR_MS: u64 = 3_600_000;

enum Fault {
    /// The store executes the request.
    LoseReply,
    Refuse(Error),
}

/// Each fault affects one request, in order.
#[derive(Default)]
struct Script {
    commit_faults: VecDeque<Fault>,
    reservation_faults: VecDeque<Fault>,
    commits: Vec<TxnIdentity>,
    reservations: Vec<TxnIdentity>,
    clock_lag_ms: u64,
    lacks_cluster_time: bool,
}

struct ScriptedNetwork {
    inner: Router<MockNode>,
    script: Mutex<Script>,
}

impl ScriptedNetwork {
    fn record_request(&self, request: &Request) -> Option<Fault> {
        let Request::Region(RegionRequest { operation, .. }) = request else { return None };
        let script = &mut *self.script.lock();
        match operation {
            RegionOperation::Commit(txn) => {
                let identity = TxnIdentity { id: txn.header.id, first_try_ms: txn.first_try_ms };
                script.commits.push(identity);
                script.commit_faults.pop_front()
            }
            RegionOperation::Reserve(reservation) => {
                script.reservations.push(reservation.owner);
                script.reservation_faults.pop_front()
            }
            _ => None,
        }
    }
}

impl Network for ScriptedNetwork {
    async fn call(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<Reply, CallError> {
        let network = self.inner.get_network();
        let fault = match &request {
            Request::Forward { request, .. } => self.record_request(request),
            request => self.record_request(request),
        };
        match fault {
            None => network.call(node, request, deadline).await,
            Some(Fault::Refuse(error)) => Ok(Err(error)),
            Some(Fault::LoseReply) => {
                network.call(node, request, deadline).await.and(Err(CallError::NoReply))
            }
        }
    }

    async fn sleep_until(&self, deadline: MonotonicTime) {
        self.inner.get_network().sleep_until(deadline).await;
    }

    fn now(&self) -> MonotonicTime {
        self.inner.get_network().now()
    }

    fn get_unix_ms(&self) -> u64 {
        self.inner.get_network().get_unix_ms() - self.script.lock().clock_lag_ms
    }

    fn has_cluster_time(&self) -> bool {
        !self.script.lock().lacks_cluster_time
    }

    fn get_random(&self) -> u64 {
        self.inner.get_network().get_random()
    }
}

fn create_router(cluster: &Cluster, script: Script) -> Router<ScriptedNetwork> {
    let network = ScriptedNetwork { inner: cluster.create_router("a"), script: script.into() };
    let topology = cluster.lock().model.get_topology();
    Router::new(network, Some("a".into()), topology)
}

fn script_commits<const N: usize>(faults: [Fault; N]) -> Script {
    Script { commit_faults: faults.into(), ..Script::default() }
}

fn list_distinct(identities: &[TxnIdentity]) -> Vec<TxnIdentity> {
    let mut identities = identities.to_vec();
    identities.dedup();
    identities
}

fn list_final_refusals() -> [Error; 4] {
    [
        Error::DiskFull { store: NodeId(1), holding_feed: None },
        Error::TooLarge("the transaction has too many regions".into()),
        Error::InvalidArgument("the store refuses the transaction".into()),
        Error::PermissionDenied("the certificate is revoked".into()),
    ]
}

/// Reads the first key and, if `is_write`, writes it. Another client writes it during the first run
/// if `has_conflict`.
async fn run_transaction(
    cluster: &Cluster,
    router: &Router<ScriptedNetwork>,
    is_write: bool,
    mut has_conflict: bool,
) -> Result<(), Error> {
    cluster.sleep(Duration::from_millis(10)).await;
    let transaction = router.run_transaction(TIMEOUT, Bytes::new(), async |txn| {
        txn.get(make_key(0)).await?;
        if std::mem::take(&mut has_conflict) {
            cluster.create_router("a").commit(make_commit(&[0], "other"), TIMEOUT).await?;
        }
        if is_write {
            txn.put(make_key(0), "own");
        }
        Ok::<_, Error>(())
    });
    transaction.await.map(drop)
}

#[test]
fn transaction_keeps_its_identity_through_lost_replies_and_a_refusal() {
    run_test(0, 1, async |cluster| {
        let overload = Fault::Refuse(Error::Overloaded("the queue is full".into()));
        let script = script_commits([Fault::LoseReply, overload, Fault::LoseReply]);
        let router = create_router(&cluster, script);
        run_transaction(&cluster, &router, true, false).await.unwrap();
        let commits = &router.get_network().script.lock().commits;
        assert!(commits.len() >= 4 && list_distinct(commits).len() == 1, "{commits:?}");
        assert_eq!(cluster.lock().model.writes.len(), 1);
    });
}

#[test]
fn refusal_of_the_first_try_is_final_and_keeps_its_code() {
    for refusal in list_final_refusals().into_iter().chain([Error::Contended(make_key(0))]) {
        run_test(0, 1, async |cluster| {
            let router = create_router(&cluster, script_commits([Fault::Refuse(refusal.clone())]));
            assert_eq!(router.commit(make_commit(&[0], "v"), TIMEOUT).await, Err(refusal));
            assert_eq!(router.get_network().script.lock().commits.len(), 1);
        });
    }
}

#[test]
fn refusal_after_a_lost_reply_is_an_unknown_outcome() {
    for refusal in list_final_refusals() {
        run_test(0, 1, async move |cluster| {
            let script = script_commits([Fault::LoseReply, Fault::Refuse(refusal.clone())]);
            let router = create_router(&cluster, script);
            let txn = router.prepare_txn(make_commit(&[0], "v")).unwrap();
            let result = router.commit_txn(&txn, TIMEOUT).await;
            assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{refusal}: {result:?}");

            let first_outcome = Ok(Outcome::Committed(cluster.lock().model.writes[0].commit_ts));
            // In a resend, `InvalidArgument` means that no try with these contents has committed.
            if !matches!(refusal, Error::InvalidArgument(_)) {
                router.get_network().script.lock().commit_faults.push_back(Fault::Refuse(refusal));
            }
            let result = router.resend_txn(&txn, TIMEOUT).await;
            let is_unknown = matches!(result, Err(Error::OutcomeUnknown(_)));
            assert!(is_unknown || result == first_outcome, "{result:?}");
            assert_eq!(router.resend_txn(&txn, TIMEOUT).await, first_outcome);
            assert_eq!(cluster.lock().model.writes.len(), 1);
        });
    }
}

#[test]
fn commit_that_waits_at_its_leader_is_not_resent() {
    run_test(0, 1, async |cluster| {
        let router = create_router(&cluster, Script::default());
        cluster.lock().faults.queue_delays.insert(NodeId(1), Duration::from_millis(2200));
        router.commit(make_commit(&[0], "v"), TIMEOUT).await.unwrap();
        assert_eq!(router.get_network().script.lock().commits.len(), 1);
    });
}

#[test]
fn client_whose_clock_is_behind_dates_its_commit_by_the_cluster() {
    for lacks_cluster_time in [true, false] {
        run_test(0, 1, async move |cluster| {
            let late_try = Fault::Refuse(Error::LateTry("the retry window has ended".into()));
            let commit_faults = VecDeque::from_iter((!lacks_cluster_time).then_some(late_try));
            let (start_ms, clock_lag_ms) = (cluster.lock().model.get_unix_ms(), HOUR_MS);
            let script =
                Script { commit_faults, clock_lag_ms, lacks_cluster_time, ..Script::default() };
            let router = create_router(&cluster, script);
            router.commit(make_commit(&[0], "v"), TIMEOUT).await.unwrap();
            let commits = &router.get_network().script.lock().commits;
            assert_eq!(commits.len(), if lacks_cluster_time { 1 } else { 2 });
            assert!(commits.last().unwrap().first_try_ms >= start_ms, "{commits:?}");
        });
    }
}

#[test]
fn commit_does_not_start_again_if_its_retry_window_ends_after_a_lost_reply() {
    run_test(0, 1, async |cluster| {
        let late_try = Fault::Refuse(Error::LateTry("the retry window has ended".into()));
        let router = create_router(&cluster, script_commits([Fault::LoseReply, late_try]));
        let result = router.commit(make_commit(&[0], "v"), TIMEOUT).await;
        assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
        assert_eq!(list_distinct(&router.get_network().script.lock().commits).len(), 1);
    });
}

#[test]
fn key_is_reserved_from_a_conflict_until_it_is_only_read() {
    run_test(0, 1, async |cluster| {
        let router = create_router(&cluster, Script::default());
        for (is_write, has_conflict) in
            [(true, true), (true, false), (false, false), (false, false)]
        {
            run_transaction(&cluster, &router, is_write, has_conflict).await.unwrap();
        }
        // The rerun, the next transaction and the first reader reserve.
        let Script { commits, reservations, .. } = &*router.get_network().script.lock();
        assert_eq!(reservations.len(), 3);
        assert_eq!(commits[1..], reservations[..2]);
    });
}

#[test]
fn refused_reservation_keeps_its_age_until_one_is_granted() {
    run_test(0, 1, async |cluster| {
        let refusal = Error::Contended(make_key(0));
        let reservation_faults = [(); 2].map(|()| Fault::Refuse(refusal.clone())).into();
        let router = create_router(&cluster, Script { reservation_faults, ..Script::default() });
        for has_conflict in [true, false] {
            let result = run_transaction(&cluster, &router, true, has_conflict).await;
            assert_eq!(result.as_ref(), Err(&refusal));
        }
        for _ in 0..2 {
            run_transaction(&cluster, &router, true, false).await.unwrap();
        }
        let reservations = &router.get_network().script.lock().reservations;
        let times_ms = Vec::from_iter(reservations.iter().map(|owner| owner.first_try_ms));
        assert!(times_ms[..3] == [times_ms[0]; 3] && times_ms[0] < times_ms[3], "{times_ms:?}");
    });
}
