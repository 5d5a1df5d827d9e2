//! Runs client code on the nodes of a cluster.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable};
use torpor_proto::region::{RegionDescriptor, ReplicaStatus};
use torpor_proto::txn::Outcome;
use torpor_proto::{Error, Key, NodeId, RegionId, Timestamp, Value};
use torpor_routing::ReadOptions;

use super::Cluster;
use crate::config::{AUDITOR, get_key};
use crate::node::{AnySession, Runtime};
use crate::session::{ConsumerOptions, Session};

/// Every call has a shorter timeout, so a task that takes this long is stuck.
const TASK_TIMEOUT: Duration = Duration::from_secs(120);

/// A task on a node. Dropping this handle does not cancel it.
pub struct Pending<T> {
    output: Rc<RefCell<Option<T>>>,
    abort_handle: AbortHandle,
}

impl<T> Pending<T> {
    /// Returns whether the task has returned, been cancelled or died with its process.
    pub fn has_ended(&self) -> bool {
        Rc::strong_count(&self.output) == 1
    }

    pub fn cancel(&self) {
        self.abort_handle.abort();
    }
}

impl Cluster {
    /// Starts `task` on a client node. It runs while time passes.
    pub fn spawn<T: 'static>(
        &mut self,
        client: NodeId,
        task: impl AsyncFnOnce(Session<Runtime>) -> T + 'static,
    ) -> Pending<T> {
        let Some(AnySession::Client(session)) = self.create_session(client) else {
            panic!("node {client} is not a running client")
        };
        self.spawn_future(client, task(session))
    }

    /// Lets time pass until the task ends. Returns `None` if it was cancelled or its process died.
    pub fn wait_for_task<T>(&mut self, pending: Pending<T>) -> Option<T> {
        let has_ended = self.run_until(self.get_time() + TASK_TIMEOUT, |_| pending.has_ended());
        assert!(has_ended, "a client task has not ended after {TASK_TIMEOUT:?}");
        pending.output.take()
    }

    /// Runs `task` on a client node, and lets time pass until it returns.
    pub fn execute<T: 'static>(
        &mut self,
        client: NodeId,
        task: impl AsyncFnOnce(Session<Runtime>) -> T + 'static,
    ) -> T {
        let pending = self.spawn(client, task);
        self.wait_for_task(pending).expect("the client outlives its task")
    }

    /// Is [`Self::execute`] with the router that serves the public API of `store`.
    pub fn execute_at_store<T: 'static>(
        &mut self,
        store: NodeId,
        task: impl AsyncFnOnce(Session<torpor_gateway::GatewayNetwork<Runtime>>) -> T + 'static,
    ) -> T {
        let Some(AnySession::Store(session)) = self.create_session(store) else {
            panic!("node {store} is not a running store")
        };
        let pending = self.spawn_future(store, task(session));
        self.wait_for_task(pending).expect("the store outlives its task")
    }

    /// Writes from the first client, and returns the commit timestamp.
    pub fn put(&mut self, key: &Key, value: &'static str) -> Result<Timestamp, Error> {
        let key = key.clone();
        match self
            .execute(self.get_clients()[0], async move |session| session.put(key, value).await)?
        {
            Outcome::Committed(commit_ts) => Ok(commit_ts),
            outcome => panic!("a write without conditions gave {outcome:?}"),
        }
    }

    /// Starts a fresh read from the first client at the replica on `store`.
    pub fn start_get(&mut self, key: &Key, store: NodeId) -> Pending<Result<Option<Value>, Error>> {
        let (key, options) =
            (key.clone(), ReadOptions { store: Some(store), ..ReadOptions::default() });
        self.spawn(self.get_clients()[0], async move |session| {
            Ok(session.get(key, options).await?.row.map(|row| row.value))
        })
    }

    /// Is [`Self::start_get`], and lets time pass until the read returns.
    pub fn get(&mut self, key: &Key, store: NodeId) -> Result<Option<Value>, Error> {
        let pending = self.start_get(key, store);
        self.wait_for_task(pending).expect("the client outlives its task")
    }

    /// Starts a consumer that runs until it is cancelled. The checkers judge what it receives.
    pub fn start_consumer(
        &mut self,
        node: NodeId,
        options: ConsumerOptions,
    ) -> Pending<Result<(), Error>> {
        match self.create_session(node) {
            Some(AnySession::Store(session)) => self.spawn_future(node, async move {
                session.consume_feed(options, Timestamp::MAX).await
            }),
            _ => self
                .spawn(node, async |session| session.consume_feed(options, Timestamp::MAX).await),
        }
    }

    /// Asks the replica on `store` for its state, without waking it.
    pub fn query_replica(
        &mut self,
        region: RegionId,
        store: NodeId,
    ) -> Result<ReplicaStatus, Error> {
        let start = self
            .environment
            .recorder
            .history
            .borrow()
            .regions
            .get_newest(region)
            .range
            .start
            .clone();
        let key = if start.is_empty() { get_key(region, 0) } else { start };
        let info = self.execute(AUDITOR, async move |session| {
            session.get_router().get_region_info(key, Duration::from_secs(1)).await
        })?;
        let replica = info.replicas.into_iter().find(|(id, _)| *id == store);
        replica.unwrap_or_else(|| panic!("store {store} has no replica of region {region}")).1
    }

    /// Returns the state of the replica on `store`, if that serves and has one. No time passes.
    pub fn inspect_replica(
        &self,
        region: RegionId,
        store: NodeId,
    ) -> Option<(RegionDescriptor, ReplicaStatus)> {
        self.nodes[store.0 as usize].process.as_ref()?.find_worker(region)?.inspect_replica(region)
    }

    /// Returns `None` unless `node` is a client or a store that serves.
    pub(crate) fn create_session(&self, node: NodeId) -> Option<AnySession> {
        self.nodes[node.0 as usize].process.as_ref()?.create_session(&self.environment)
    }

    pub(crate) fn spawn_future<T: 'static>(
        &mut self,
        node: NodeId,
        future: impl Future<Output = T> + 'static,
    ) -> Pending<T> {
        let (abort_handle, registration) = AbortHandle::new_pair();
        let output = Rc::new(RefCell::new(None));
        let pending = Pending { output: output.clone(), abort_handle };
        let task = async move {
            output.replace(Abortable::new(future, registration).await.ok());
        };
        let process = self.nodes[node.0 as usize].process.as_mut().expect("the node runs");
        process.spawn(&mut self.environment, Box::pin(task));
        pending
    }
}
