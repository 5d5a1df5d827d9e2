//! The interface to the store under test.

use std::sync::Arc;

use futures::Stream;
use torpor_proto::read::Row;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

/// A cluster, and how to reach it.
#[derive(Clone)]
pub struct Cluster<C> {
    pub client_config: C,
    /// Clients are spread over these zones. Not empty.
    pub zones: Vec<String>,
    pub region_count: u64,
    /// The `host:port` of each server process's `/metrics`.
    pub metrics_addresses: Vec<String>,
    pub metrics_credentials: Option<torpor_tls::Credentials>,
}

pub struct ReadResult<T> {
    pub data: T,
    pub locality: Locality,
}

/// Whether a replica in the client's zone served a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Locality {
    Local,
    Remote,
    /// The answer names no replica.
    Unknown,
}

pub struct Scan {
    pub range: KeyRange,
    pub is_reverse: bool,
    pub row_limit: u32,
    /// `None` reads a fresh snapshot.
    pub read_ts: Option<Timestamp>,
}

pub enum FeedItem {
    Transaction(Arc<CommittedWrite>),
    /// The minimum over the subscribed keys.
    Resolved(Timestamp),
}

pub trait Modify: FnMut(Vec<Option<Row>>) -> Result<Vec<Mutation>, Error> {}

impl<F: FnMut(Vec<Option<Row>>) -> Result<Vec<Mutation>, Error>> Modify for F {}

/// One client. It stays on the thread that connected it, and each call includes its own retries.
///
/// A workload of plain puts and gets never calls `update` or `scan`.
#[expect(async_fn_in_trait, reason = "the futures stay on one thread, so they need not be Send")]
pub trait Store: Sized + 'static {
    type Config: Clone + Send + 'static;

    async fn connect(config: &Self::Config, zone: &str) -> Result<Self, Error>;

    /// Fills the client's cache of routes, if it has one.
    async fn load_routes(&self) -> Result<(), Error> {
        Ok(())
    }

    /// A fresh read at the nearest replica.
    async fn get(&self, key: Key) -> Result<ReadResult<Option<Row>>, Error>;

    /// Reads `keys` in one fresh snapshot, and commits what `modify` makes of their rows. It calls
    /// `modify` again only after a conflict. The errors are those of `commit`.
    async fn update(&self, keys: &[Key], modify: impl Modify) -> Result<Timestamp, Error>;

    /// Returns fewer rows than the limit only if the range has no more.
    async fn scan(&self, scan: Scan) -> Result<ReadResult<Vec<Row>>, Error>;

    /// After `OutcomeUnknown` or `Unavailable` the transaction can still take effect. After any
    /// other error it never does.
    async fn commit(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error>;

    /// Is `commit` for the preload, which may wait beyond its timeout for a store that is overloaded.
    async fn commit_bulk(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error> {
        self.commit(mutations).await
    }

    /// Returns a timestamp at or above every commit so far, and below every later one.
    async fn get_timestamp(&self) -> Result<Timestamp, Error>;

    /// Returns all transactions above `start_ts`, whole within `range` and in commit order.
    async fn subscribe(
        &self,
        range: KeyRange,
        start_ts: Timestamp,
    ) -> Result<impl Stream<Item = Result<FeedItem, Error>>, Error>;
}
