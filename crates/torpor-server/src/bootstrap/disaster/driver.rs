//! Drives the recovery of the placement service. A run that is interrupted at any step can be
//! repeated: it starts another generation, and a member of the interrupted one is its survivor.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use torpor_placement::{MEMBER_IDS, Rebuild, RebuildReport, RollbackPlan, plan_rollback};
use torpor_proto::inventory::{Inventory, LossRecord, PlacementExcerpt};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::{NodeInfo, PlacementRequest};
use torpor_proto::{ClusterId, Error, NodeId, Timestamp, codec};
use torpor_tls::Credentials;

use super::loss_file::limit_record_size;
use super::majority::{MajorityLoss, find_majority_losses};
use super::survey::{Survey, Survivor, survey_cluster};
use super::{PAGE_BYTES, RecoveryRequest, RecoveryResponse, Successor};
use crate::bootstrap::client::{Endpoint, Endpoints, create_unexpected_error, retry_attempt};
use crate::clock;
use crate::data_directory::Membership;

const MAX_CONCURRENT_STORES: usize = 32;
/// A member with an old disk restarts up to twice by itself: when it learns that, and when it retires.
const MAX_MEMBER_RESTARTS: usize = 2;

#[derive(Clone, Debug)]
pub struct PlacementRecoveryOptions {
    /// The client addresses of any stores, and of a surviving member that is not in `members`.
    pub endpoints: Vec<String>,
    /// If set, the recovery of any other cluster is refused.
    pub cluster_id: Option<ClusterId>,
    /// The client addresses of the three processes that become the new members. Each is blank, or
    /// the survivor. If it is empty, the present members are used.
    pub members: Vec<String>,
    /// The stores that are lost too. They are removed.
    pub lost_stores: Vec<NodeId>,
    /// The nodes run on old copies of their data directories, from which the cluster is to continue.
    pub is_restored: bool,
    /// An administrator's, if the cluster has TLS.
    pub credentials: Option<Credentials>,
    /// The longest time for each step.
    pub timeout: Duration,
}

/// A recovery that has changed nothing yet.
pub struct PlacementRecovery {
    options: PlacementRecoveryOptions,
    survey: Survey,
}

impl PlacementRecovery {
    /// Fails unless the service lacks its majority or the cluster was restored, and every store answers
    /// or is named as lost.
    pub async fn prepare(options: PlacementRecoveryOptions) -> Result<Self, Error> {
        let attempt = async || survey_cluster(&options).await;
        let survey = retry_attempt(Some(options.timeout), attempt).await?;
        Ok(Self { options, survey })
    }

    /// Returns the stores that the recovery removes.
    pub fn get_lost_stores(&self) -> &[NodeInfo] {
        &self.survey.nodes.lost_stores
    }

    /// Returns what a recovery would keep and lose now. It changes nothing.
    pub async fn plan(&self) -> Result<RebuildReport, Error> {
        Ok(self.rebuild_state(false).await?.1)
    }

    /// Returns how many replicas a rollback would drop as outdated. It changes nothing.
    pub async fn count_outdated_replicas(&self) -> Result<usize, Error> {
        let inventories = self.fetch_inventories().await?;
        let plan = plan_rollback(&self.fetch_images().await?, &inventories)?;
        let count_outdated = |(store, inventory): (&NodeId, &Inventory)| {
            let kept = &plan.kept_replicas[store];
            inventory.replicas.iter().filter(|it| !kept.contains_key(&it.descriptor.id)).count()
        };
        Ok(inventories.iter().map(count_outdated).sum())
    }

    /// Returns the regions that have no majority on the running stores. It changes nothing.
    pub async fn list_majority_losses(&self) -> Result<Vec<MajorityLoss>, Error> {
        let Inventory { replicas, retained_copies, .. } = self.fetch_inventory().await?;
        let [replicas, retained_copies] = [replicas, retained_copies]
            .map(|copies| Vec::from_iter(copies.into_iter().map(|copy| copy.descriptor)));
        let running_stores = self.survey.nodes.stores.iter().map(|(_, info)| info.id).collect();
        // A rollback continues each region from a single copy.
        let min_replica_count = if self.options.is_restored { 1 } else { 2 };
        Ok(find_majority_losses(&replicas, &retained_copies, &running_stores, min_replica_count))
    }

    /// Restarts every store, and returns the new members once they have a leader. `publish_report`
    /// runs before the decisions that it reports take effect, so an interruption cannot hide one.
    pub async fn run<E: From<Error>>(
        self,
        publish_report: impl FnOnce(RebuildReport) -> Result<(), E>,
    ) -> Result<[NodeInfo; 3], E> {
        let Inventory { loss_record, is_record_current, .. } = self.fetch_inventory().await?;
        let losses = loss_record.unwrap_or_else(|| LossRecord {
            gaps: Vec::new(),
            // No node knows what an earlier recovery has lost.
            pending_from_ts: self.survey.may_lack_earlier_gaps.then_some(Timestamp::ZERO),
        });
        self.check_store_tokens().await?;
        self.stop_stores(losses).await.map_err(Error::convert_late_refusal)?;
        let (records, report) =
            self.rebuild_state(is_record_current).await.map_err(Error::convert_late_refusal)?;
        let gaps = report.earlier_gaps.iter().chain(&report.gap).cloned().collect();
        publish_report(report)?;
        let start_members = async {
            self.record_losses(&LossRecord { gaps, pending_from_ts: None }).await?;
            self.install_log(codec::encode(&records).into()).await?;
            self.wait_for_leader().await
        };
        start_members.await.map_err(Error::convert_late_refusal)?;
        Ok(self.survey.nodes.members.map(|(_, info)| info))
    }

    /// A store with an old disk retires if its regions can do without it. It would then refuse its fence, after
    /// the other stores have stopped.
    async fn check_store_tokens(&self) -> Result<(), Error> {
        let check_token = async |id, store: &Endpoint| {
            let attempt = async || store.describe_for_recovery().await;
            let report = retry_attempt(Some(self.options.timeout), attempt).await?;
            let stores = &self.survey.nodes.stores;
            if stores.iter().any(|(token, info)| (*token, info.id) == (report.token, id)) {
                return Ok(());
            }
            Err(Error::InvalidArgument(format!(
                "store {id} has been replaced since this recovery began, so nothing has changed; \
                 check `torpor status`, and repeat the recovery if it is still needed"
            )))
        };
        self.query_stores(check_token).await.map(drop)
    }

    /// Fences the stores, and rolls them back if the cluster was restored.
    async fn stop_stores(&self, mut losses: LossRecord) -> Result<(), Error> {
        let (topology, awaits_rollback) = (self.survey.topology.clone(), self.options.is_restored);
        self.record_losses(&losses).await?;
        let fence = RecoveryRequest::Fence { topology, awaits_rollback };
        self.query_stores(async |_, store| self.restart_store(store, fence.clone()).await).await?;
        if awaits_rollback {
            let plan =
                plan_rollback(&self.fetch_images().await?, &self.fetch_inventories().await?)?;
            // The rolled-back replicas no longer show from when on they are incomplete.
            losses.merge(LossRecord { gaps: Vec::new(), pending_from_ts: Some(plan.complete_ts) });
            self.record_losses(&losses).await?;
            self.roll_back_stores(plan).await?;
        }
        Ok(())
    }

    async fn record_losses(&self, record: &LossRecord) -> Result<(), Error> {
        let request = RecoveryRequest::RecordLosses(limit_record_size(record));
        self.query_stores(async |_, store| self.options.send_request(store, request.clone()).await)
            .await
            .map(drop)
    }

    async fn roll_back_stores(&self, plan: RollbackPlan) -> Result<(), Error> {
        let roll_back_store = async |id, store: &Endpoint| {
            let checksum =
                self.stage_bytes(store, codec::encode(&plan.kept_replicas[&id]).into()).await?;
            self.restart_store(store, RecoveryRequest::RollBack { checksum }).await
        };
        self.query_stores(roll_back_store).await.map(drop)
    }

    /// Returns the checksum of `content`.
    async fn stage_bytes(&self, node: &Endpoint, content: Bytes) -> Result<u32, Error> {
        for offset in (0..content.len()).step_by(PAGE_BYTES) {
            let bytes = content.slice(offset..content.len().min(offset + PAGE_BYTES));
            self.options.send_request(node, RecoveryRequest::Stage { offset, bytes }).await?;
        }
        Ok(crc32fast::hash(&content))
    }

    /// Returns once `request` has restarted the store. Its replicas then stay as they are.
    async fn restart_store(&self, store: &Endpoint, request: RecoveryRequest) -> Result<(), Error> {
        let topology = &self.survey.topology;
        let stays_offline = matches!(request, RecoveryRequest::Fence { awaits_rollback: true, .. });
        self.options.send_request(store, request).await?;
        let check_restart = async || {
            let report = store.describe_for_recovery().await?;
            let generation = report.topology.map(|topology| topology.get_generation());
            if report.is_serving
                || report.has_old_disk != stays_offline
                || generation != Some(topology.get_generation())
            {
                let address = &store.address;
                return Err(Error::Unavailable(format!("the store at {address} is restarting")));
            }
            Ok(())
        };
        retry_attempt(Some(self.options.timeout), check_restart).await
    }

    /// `is_record_current` is from the inventory before this recovery restarted the stores.
    async fn rebuild_state(
        &self,
        is_record_current: bool,
    ) -> Result<(Vec<Vec<u8>>, RebuildReport), Error> {
        let images = self.fetch_images().await?;
        let inventory = Inventory { is_record_current, ..self.fetch_inventory().await? };
        let unix_ms = clock::get_unix_ms().saturating_add_signed(self.survey.clock_offset_ms);
        let excerpt = self.fetch_newest_excerpt().await?;
        let rebuild = Rebuild::new(&images, &inventory, excerpt, &self.survey.nodes, unix_ms)?;

        let (txns, from_ts, to_ts) = rebuild.get_commit_search();
        let request = RecoveryRequest::FindCommits { txns, from_ts, to_ts };
        let find_commits = async |_, store: &Endpoint| match self
            .options
            .send_request(store, request.clone())
            .await?
        {
            RecoveryResponse::Commits(commits) => Ok(commits),
            _ => Err(create_unexpected_error()),
        };
        let commits = self.query_stores(find_commits).await?;
        Ok(rebuild.finish(&BTreeMap::from_iter(commits.into_iter().flatten())))
    }

    /// A survivor adopts first, since the other two would end its process as soon as they serve.
    async fn install_log(&self, log: Bytes) -> Result<(), Error> {
        let Survey { nodes, topology, survivors, .. } = &self.survey;
        let founders = std::array::from_fn(|index| NodeInfo {
            id: MEMBER_IDS[index],
            ..nodes.members[index].1.clone()
        });
        let mut members = nodes.members.each_ref();
        members.sort_by_key(|(_, info)| !survivors.contains_key(&info.addresses.client));
        for (_, info) in members {
            self.stage_bytes(&self.options.connect(&info.addresses.client)?, log.clone()).await?;
        }
        let checksum = crc32fast::hash(&log);
        for (token, info) in members {
            let successor = Box::new(Successor {
                token: *token,
                membership: Membership { cluster: topology.cluster, node: info.id },
                founders: founders.clone(),
                topology: topology.clone(),
                version: self.survey.version,
            });
            let member = self.options.connect(&info.addresses.client)?;
            self.adopt_log(&member, RecoveryRequest::Adopt { successor, checksum }, &log).await?;
        }
        Ok(())
    }

    /// Stages `log` again if `member` refuses `request`, since a restart drops the staged bytes.
    async fn adopt_log(
        &self,
        member: &Endpoint,
        request: RecoveryRequest,
        log: &Bytes,
    ) -> Result<(), Error> {
        for _ in 0..MAX_MEMBER_RESTARTS {
            match self.options.send_request(member, request.clone()).await {
                Err(Error::InvalidArgument(_)) => self.stage_bytes(member, log.clone()).await?,
                result => return result.map(drop),
            };
        }
        self.options.send_request(member, request).await.map(drop)
    }

    async fn wait_for_leader(&self) -> Result<(), Error> {
        let addresses =
            self.survey.nodes.members.each_ref().map(|it| it.1.addresses.client.clone());
        let members = Endpoints::parse(&addresses, self.options.credentials.clone())
            .map_err(|error| Error::InvalidArgument(error.to_string()))?;
        let request = PlacementRequest::Operate(OperatorRequest::ListNodes);
        let cluster = self.survey.topology.cluster;
        let attempt = async || members.call_placement(cluster, request.clone()).await;
        retry_attempt(Some(self.options.timeout), attempt).await.map(drop)
    }

    async fn fetch_inventory(&self) -> Result<Inventory, Error> {
        let mut inventory = Inventory::default();
        self.fetch_inventories().await?.into_values().for_each(|part| inventory.merge(part));
        Ok(inventory)
    }

    async fn fetch_inventories(&self) -> Result<BTreeMap<NodeId, Inventory>, Error> {
        let fetch_part =
            async |id, store: &Endpoint| Ok((id, self.options.fetch_export(store).await?));
        self.query_stores(fetch_part).await.map(BTreeMap::from_iter)
    }

    async fn fetch_newest_excerpt(&self) -> Result<PlacementExcerpt, Error> {
        let read_excerpt = async |_, store: &Endpoint| match self
            .options
            .send_request(store, RecoveryRequest::ReadExcerpt)
            .await?
        {
            RecoveryResponse::Excerpt(excerpt) => Ok(excerpt),
            _ => Err(create_unexpected_error()),
        };
        let mut newest = PlacementExcerpt::default();
        self.query_stores(read_excerpt)
            .await?
            .into_iter()
            .for_each(|excerpt| newest.merge(excerpt));
        Ok(newest)
    }

    async fn fetch_images(&self) -> Result<Vec<Vec<Bytes>>, Error> {
        let mut images = Vec::new();
        for (address, survivor) in &self.survey.survivors {
            let member = self.options.connect(address)?;
            let attempt = async || self.fetch_survivor_images(&member, survivor).await;
            images.extend(retry_attempt(Some(self.options.timeout), attempt).await?);
        }
        Ok(images)
    }

    /// A survivor that has retired since the survey has a new token. Its image from the survey still counts,
    /// and so does that of its successor, once that has one.
    async fn fetch_survivor_images(
        &self,
        member: &Endpoint,
        survivor: &Survivor,
    ) -> Result<Vec<Vec<Bytes>>, Error> {
        let image = self.options.try_fetch_image(member).await;
        let report = member.describe_for_recovery().await?;
        Ok(match image {
            _ if report.token == survivor.token => vec![image?],
            Err(_) if report.topology.is_none() => vec![survivor.image.clone()],
            _ => vec![survivor.image.clone(), image?],
        })
    }

    async fn query_stores<T>(
        &self,
        query: impl AsyncFn(NodeId, &Endpoint) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        stream::iter(&self.survey.nodes.stores)
            .map(async |(_, info)| {
                query(info.id, &self.options.connect(&info.addresses.client)?).await
            })
            .buffered(MAX_CONCURRENT_STORES)
            .try_collect()
            .await
    }
}
