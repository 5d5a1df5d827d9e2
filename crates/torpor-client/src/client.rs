//! The client's operations.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use torpor_admin::AdminClient;
use torpor_feed::FeedClient;
use torpor_proto::limits::MAX_READ_KEYS;
use torpor_proto::txn::TryKind;
use torpor_routing::{DeletePrefixOptions, DeletionCounts, Router};

use crate::{
    AddOutcome, Checkpoint, ClientConfig, ClusterStatus, CommitRequest, Condition, DirectNetwork,
    Error, Expiry, Feed, FeedOptions, Freshness, GetResult, Increment, Key, KeyRange,
    MultiGetResult, Mutation, Outcome, ReadOptions, RegionInfo, Row, Scan, ScanPage, Timestamp,
    Topology, Txn, Value, unsent_txns,
};

/// Reads at one snapshot, and buffers its writes until it commits.
pub type Transaction = torpor_routing::Transaction<DirectNetwork>;

/// A handle to a cluster. Clones share the connections and the route cache.
///
/// The connections run on the Tokio runtime that called [`connect`](Self::connect). Dropping the
/// future of a call is safe; a write may then still commit.
#[derive(Clone)]
pub struct Client {
    router: Router<DirectNetwork>,
    pub(crate) config: Arc<ClientConfig>,
    pub(crate) timeout: Duration,
    origin: Bytes,
}

#[derive(Clone, Copy, Default)]
pub struct ScanOptions {
    pub is_reverse: bool,
    /// The most rows in the whole scan.
    pub limit: Option<u64>,
    pub read: ReadOptions,
}

impl Client {
    pub async fn connect(config: ClientConfig) -> Result<Self, Error> {
        let (network, topology) = DirectNetwork::connect(&config).await?;
        Ok(Self {
            router: Router::new(network, config.zone.clone(), topology),
            timeout: config.timeout,
            config: config.into(),
            origin: Bytes::new(),
        })
    }

    /// Returns a clone whose calls have another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a clone whose writes have this origin, unless they set their own. The feed delivers
    /// it, so that a consumer can skip its own writes.
    pub fn with_origin(&self, origin: impl Into<Bytes>) -> Self {
        Self { origin: origin.into(), ..self.clone() }
    }

    /// Returns a clone for bulk work, whose reads and commits wait for an overloaded store
    /// beyond their timeout, for as long as it makes progress.
    pub fn with_overload_wait(&self) -> Self {
        Self { router: self.router.with_overload_wait(self.timeout), ..self.clone() }
    }

    /// Returns the limit of each call, all retries included.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Reads `key` at the nearest replica. The result reflects every acknowledged write.
    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Row>, Error> {
        Ok(self.get_with(key, ReadOptions::default()).await?.row)
    }

    /// Reads `key` in the past or at one store, and reports which store served it.
    pub async fn get_with(
        &self,
        key: impl Into<Key>,
        options: ReadOptions,
    ) -> Result<GetResult, Error> {
        self.router.get(key.into(), options, self.timeout).await
    }

    /// Reads `keys` in one snapshot. The results are in the order of `keys`.
    pub async fn get_many(
        &self,
        keys: &[Key],
        options: ReadOptions,
    ) -> Result<MultiGetResult, Error> {
        self.router.get_many(keys, options, self.timeout).await
    }

    /// Reads `range` in one snapshot, into memory. For a large range, use
    /// [`scan_pages`](Self::scan_pages).
    pub async fn scan(&self, range: KeyRange, options: ScanOptions) -> Result<Vec<Row>, Error> {
        let mut rows = Vec::new();
        let mut pages = std::pin::pin!(self.scan_pages(range, options));
        while let Some(page) = pages.try_next().await? {
            rows.extend(page.rows.into_iter().map(|scanned| scanned.row));
        }
        Ok(rows)
    }

    /// Reads `range` in one snapshot, a page at a time. The timeout applies to each page.
    pub fn scan_pages(
        &self,
        range: KeyRange,
        options: ScanOptions,
    ) -> impl Stream<Item = Result<ScanPage, Error>> + Send {
        self.read_pages(range, options, false).map_ok(|(page, _)| page)
    }

    /// Is [`scan_pages`](Self::scan_pages) with a checkpoint beside each page, which takes a commit of the
    /// placement service. A feed from the last one continues the scan, and is refused if a rollback of
    /// every node has abandoned the rows.
    pub fn scan_with_checkpoints(
        &self,
        range: KeyRange,
        options: ScanOptions,
    ) -> impl Stream<Item = Result<(ScanPage, Checkpoint), Error>> + Send {
        let pages = self.read_pages(range, options, true);
        pages.map_ok(|(page, checkpoint)| (page, checkpoint.expect("it was requested")))
    }

    fn read_pages(
        &self,
        range: KeyRange,
        options: ScanOptions,
        needs_checkpoint: bool,
    ) -> impl Stream<Item = Result<(ScanPage, Option<Checkpoint>), Error>> + Send {
        let first_page = (Some(range), options.limit.unwrap_or(u64::MAX), options.read, None);
        futures::stream::try_unfold(
            first_page,
            move |(range, row_limit, read, previous)| async move {
                let Some(range) = range.filter(|_| row_limit > 0) else { return Ok(None) };
                let page_limit = row_limit.min(MAX_READ_KEYS as u64) as u32;
                let scan = Scan { range, is_reverse: options.is_reverse, row_limit: page_limit };
                let (page, checkpoint) = if needs_checkpoint {
                    let call = FeedClient::new(&self.router).scan_with_checkpoint(
                        scan,
                        read,
                        previous.as_ref(),
                        self.timeout,
                    );
                    Box::pin(call).await.map(|(page, checkpoint)| (page, Some(checkpoint)))?
                } else {
                    (self.router.scan(scan, read, self.timeout).await?, None)
                };
                let next_read = ReadOptions { freshness: Freshness::At(page.read_ts), ..read };
                let next_limit = row_limit - page.rows.len() as u64;
                let next_page = (page.remaining.clone(), next_limit, next_read, checkpoint.clone());
                Ok(Some(((page, checkpoint), next_page)))
            },
        )
    }

    /// Writes one key, and returns the commit timestamp.
    pub async fn put(
        &self,
        key: impl Into<Key>,
        value: impl Into<Value>,
    ) -> Result<Timestamp, Error> {
        self.write(vec![Mutation::Put { key: key.into(), value: value.into() }]).await
    }

    /// Is [`Self::put`] for a key that is deleted `ttl` after the commit, unless it is overwritten first.
    pub async fn put_with_ttl(
        &self,
        key: impl Into<Key>,
        value: impl Into<Value>,
        ttl: Duration,
    ) -> Result<Timestamp, Error> {
        self.write(vec![Mutation::create_put(
            key.into(),
            value.into(),
            Some(Expiry::from_ttl(ttl)),
        )])
        .await
    }

    /// Deletes one key, which can be absent, and returns the commit timestamp.
    pub async fn delete(&self, key: impl Into<Key>) -> Result<Timestamp, Error> {
        self.write(vec![Mutation::Delete { key: key.into() }]).await
    }

    /// Adds to the counter at `key`, and reads the result. Where that is not needed, [`Self::write`]
    /// with a [`Mutation::Add`] saves a round trip.
    pub async fn add(
        &self,
        key: impl Into<Key>,
        increment: impl Into<Increment>,
    ) -> Result<AddOutcome, Error> {
        let key = key.into();
        let mutation = Mutation::Add { key: key.clone(), increment: increment.into() };
        let outcome = self.commit(Vec::new(), vec![mutation]).await?;
        AddOutcome::read_result(&self.router, key, outcome, self.timeout).await
    }

    /// Deletes the keys that begin with `prefix`, in many transactions, and yields the key count of
    /// each batch. It advances only while the stream is polled, and keeps the keys that are written
    /// after the first poll. The timeout applies to each request.
    pub fn delete_prefix(
        &self,
        prefix: &[u8],
    ) -> Result<impl Stream<Item = Result<u64, Error>> + Send + use<>, Error> {
        Ok(self.delete_prefix_with_counts(prefix)?.map_ok(|counts| counts.deleted_count))
    }

    /// Is [`Self::delete_prefix`], and also yields the number of keys that each batch has kept.
    pub fn delete_prefix_with_counts(
        &self,
        prefix: &[u8],
    ) -> Result<impl Stream<Item = Result<DeletionCounts, Error>> + Send + use<>, Error> {
        let options = DeletePrefixOptions { origin: self.origin.clone(), request_ts: None };
        let batch_counts = self.router.delete_prefix(prefix, options, self.timeout)?;
        let (client, command) =
            (self.clone(), crate::BulkCommand::DeletePrefix(Key::copy_from_slice(prefix)));
        let announce = async move { client.announce_command(command).await.map(|()| batch_counts) };
        Ok(futures::stream::once(announce).try_flatten())
    }

    /// Applies `mutations` atomically, and returns the commit timestamp.
    pub async fn write(&self, mutations: Vec<Mutation>) -> Result<Timestamp, Error> {
        self.commit(Vec::new(), mutations).await?.into_commit_ts()
    }

    /// Applies `mutations` atomically if every condition holds. A failed condition is an
    /// [`Outcome`], not an error.
    pub async fn commit(
        &self,
        conditions: Vec<Condition>,
        mutations: Vec<Mutation>,
    ) -> Result<Outcome, Error> {
        let request = CommitRequest { conditions, mutations, ..CommitRequest::default() };
        self.commit_request(request).await
    }

    /// Is [`commit`](Self::commit) with every option. Unless `request` has `first_try_ms`, it
    /// starts again with the cluster's time after [`Error::Expired`].
    pub async fn commit_request(&self, request: CommitRequest) -> Result<Outcome, Error> {
        match request.first_try_ms {
            None => self.router.commit(self.add_origin(request), self.timeout).await,
            Some(_) => Box::pin(self.commit_txn(&self.prepare_txn(request)?)).await,
        }
    }

    fn add_origin(&self, mut request: CommitRequest) -> CommitRequest {
        if request.origin.is_empty() {
            request.origin = self.origin.clone();
        }
        request
    }

    /// Checks `request` against the limits, and gives it an ID for [`commit_txn`](Self::commit_txn).
    pub fn prepare_txn(&self, request: CommitRequest) -> Result<Txn, Error> {
        let try_kind = request.get_try_kind();
        let txn = self.router.prepare_txn(self.add_origin(request))?;
        if try_kind == TryKind::First {
            unsent_txns::insert_txn(&txn);
        }
        Ok(txn)
    }

    /// Commits `txn`. After an error, call this again with the same `txn`: for 10 minutes, every
    /// call returns the outcome of the first. A later call that is refused before there is an
    /// outcome gives [`Error::OutcomeUnknown`]. After [`Error::Expired`], prepare a new transaction.
    ///
    /// If the process that has prepared `txn` sends it at all, it must be the first to do so.
    pub async fn commit_txn(&self, txn: &Txn) -> Result<Outcome, Error> {
        if !unsent_txns::remove_txn(txn) {
            return self.router.resend_txn(txn, self.timeout).await;
        }
        self.router.commit_txn(txn, self.timeout).await
    }

    /// Runs `body` in a strictly serializable transaction, again after each conflict, and returns
    /// its result and the commit timestamp. An error from `body` writes nothing.
    ///
    /// ```no_run
    /// # async fn run(client: torpor_client::Client) -> Result<(), torpor_client::Error> {
    /// client
    ///     .transact(async |txn| {
    ///         let status = txn.get("shipment/17".into()).await?.unwrap_or_default();
    ///         txn.put("archive/17", status);
    ///         txn.delete("shipment/17");
    ///         Ok::<_, torpor_client::Error>(())
    ///     })
    ///     .await?;
    /// # Ok(())
    /// # }
    /// ```
    ///
    /// After [`Error::Contended`], the next transaction of the same clone has priority over newer ones.
    /// Give each task its own clone, so that none starves.
    pub async fn transact<T, E: From<Error>>(
        &self,
        body: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<(T, Timestamp), E> {
        self.router.run_transaction(self.timeout, self.origin.clone(), body).await
    }

    /// Begins a transaction that the caller commits, and repeats after [`Error::Conflict`].
    pub fn begin(&self) -> Transaction {
        let mut transaction = self.router.begin(self.timeout);
        transaction.set_origin(self.origin.clone());
        transaction
    }

    /// Starts a change feed. The timeout covers only the start: the feed outlasts any outage.
    pub async fn subscribe(&self, options: FeedOptions) -> Result<Feed, Error> {
        Ok(Feed::spawn(
            FeedClient::new(&self.router).subscribe(options, self.timeout).await?,
            &self.router,
        ))
    }

    /// Returns a timestamp above that of every acknowledged write.
    pub async fn get_timestamp(&self) -> Result<Timestamp, Error> {
        self.router.get_timestamp(self.timeout).await
    }

    pub async fn get_status(&self) -> Result<ClusterStatus, Error> {
        self.router.get_status(self.timeout).await
    }

    /// Returns the status and the region that holds the resolved timestamp back. Without the
    /// placement service, it returns the stores' own state.
    pub async fn get_overview(&self) -> Result<torpor_admin::ClusterOverview, Error> {
        AdminClient::new(&self.router).get_overview(self.timeout).await
    }

    /// Describes the region that holds `key`, without waking it.
    pub async fn get_region(&self, key: impl Into<Key>) -> Result<RegionInfo, Error> {
        self.router.get_region_info(key.into(), self.timeout).await
    }

    /// Returns the nodes as this client last learned them.
    pub fn get_topology(&self) -> Arc<Topology> {
        self.router.get_topology()
    }

    /// Returns the underlying client of feeds, which takes a timeout in each call.
    pub fn get_feed_client(&self) -> FeedClient<'_, DirectNetwork> {
        FeedClient::new(&self.router)
    }

    /// Returns the underlying client of an operator's requests, which takes a timeout in each call.
    pub fn get_admin_client(&self) -> AdminClient<'_, DirectNetwork> {
        AdminClient::new(&self.router)
    }

    /// Returns the underlying router, which takes a timeout in each call.
    pub fn get_router(&self) -> &Router<DirectNetwork> {
        &self.router
    }
}
