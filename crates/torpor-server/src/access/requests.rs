//! The rules for the requests of the `Direct` service.
//!
//! No pattern here has a wildcard for a variant, or for a field that could hold a key.
#![deny(clippy::wildcard_enum_match_arm)]

use sha2::{Digest, Sha256};
use torpor_proto::disaster::RecoveryStep;
use torpor_proto::feed::{FeedPoll, SubscriptionId, SubscriptionOwner};
use torpor_proto::inspection::{Inspection, KeySearch};
use torpor_proto::named_feed::{
    CHANGE_LOG_NAME_PREFIX, FeedRequest, FeedUpdate, is_hold_name, is_restore_hold_name,
};
use torpor_proto::operator::{BulkCommand, OperatorRequest};
use torpor_proto::placement::PlacementRequest;
use torpor_proto::read::{ReadRequest, ReadTarget};
use torpor_proto::request::{RegionOperation, RegionRequest, Request};
use torpor_proto::restore::RestoreRequest;
use torpor_proto::route_page::Position;
use torpor_proto::route_request::RouteQuery;
use torpor_proto::txn::Txn;
use torpor_proto::{Error, KeyRange, Timestamp, codec};

use super::{Caller, Role, describe_key, describe_range};
use crate::bootstrap::BootstrapRequest;
use crate::bootstrap::disaster::RecoveryRequest;

impl Caller {
    /// Checks `request`, narrows a request for routes to the caller's keys, and binds a poll to them.
    pub fn authorize_request(&self, request: &mut Request) -> Result<(), Error> {
        match request {
            Request::Region(RegionRequest {
                region: _,
                operation,
                timeout_ms: _,
                client: _,
                required_grant: _,
                has_alternative: _,
                service_class: _,
            }) => self.check_operation(operation),
            Request::Coordinate(request) => self.check_txn(&request.txn),
            Request::RunBackupJob { job: _, is_restore } => match is_restore {
                true => self.check_audited_action(Role::Admin, "restore from a bucket".into()),
                false => self.check_audited_action(Role::Backup, "access a backup's bucket".into()),
            },
            Request::Ping => Ok(()),
            Request::KeepAlive(_) => self.check_role(Role::ReadOnly),
            Request::PollFeed(poll) => self.authorize_poll(poll),
            Request::Inspect(inspection) => match inspection {
                // The reply's boundaries are masked like those of routes.
                Inspection::GetReport | Inspection::GetSlowestReplica => {
                    self.check_role(Role::Monitor)
                }
                // The reply holds only the keys that the caller may read.
                Inspection::GetContendedKeys => self.check_role(Role::Monitor),
                Inspection::LocateKeys(KeySearch::Indexed(keys)) => {
                    self.check_role(Role::ReadOnly)?;
                    keys.iter().try_for_each(|key| self.check_key(Role::ReadOnly, key))
                }
                Inspection::ConfirmSeek { .. } => self.check_every_key(Role::ReadOnly),
                Inspection::GetActivity
                | Inspection::GetTraffic(_)
                | Inspection::NameClients(_)
                | Inspection::LocateKeys(KeySearch::Exhaustive(_))
                | Inspection::ListSurvivors(_) => {
                    self.check_action(Role::Admin, || "inspect a store's activity or keys".into())
                }
            },
            Request::GetTimestamp => self.check_role(Role::Monitor),
            Request::Placement(request) => self.authorize_placement(request),
            Request::GetRoutes(request) => self.narrow_query(&mut request.query),
            Request::WithServiceClass { .. } => {
                Err(Error::InvalidArgument("only a store may send WithServiceClass".into()))
            }
            Request::Forward { store: _, request } => self.authorize_request(request),
        }
    }

    pub fn authorize_bootstrap(&self, request: &mut BootstrapRequest) -> Result<(), Error> {
        match request {
            BootstrapRequest::Describe | BootstrapRequest::DescribeStartup(_) => {
                self.check_role(Role::Admin)
            }
            BootstrapRequest::Found(plan) => {
                self.check_audited_action(Role::Admin, format!("create cluster {}", plan.cluster))
            }
            BootstrapRequest::Recover(request) => {
                let step = match request {
                    RecoveryRequest::Fence { .. } => "fence the store",
                    RecoveryRequest::RollBack { .. } => "roll the store back",
                    RecoveryRequest::Adopt { .. } => "replace the placement member",
                    RecoveryRequest::AttestDisk => "attest the disk",
                    RecoveryRequest::RecordLosses(_) => "record losses",
                    RecoveryRequest::Export { .. } => "export the node's state",
                    RecoveryRequest::Describe
                    | RecoveryRequest::ReadExcerpt
                    | RecoveryRequest::FindCommits { .. }
                    | RecoveryRequest::Stage { .. } => return self.check_role(Role::Admin),
                };
                self.check_audited_action(Role::Admin, format!("recovery: {step}"))
            }
            BootstrapRequest::Placement { cluster: _, request } => {
                self.authorize_placement(request)
            }
        }
    }

    fn check_operation(&self, operation: &RegionOperation) -> Result<(), Error> {
        match operation {
            RegionOperation::Read(ReadRequest { target, consistency: _ }) => match target {
                ReadTarget::Keys(keys) => {
                    keys.iter().try_for_each(|key| self.check_key(Role::ReadOnly, key))
                }
                ReadTarget::Scan { range, is_reverse: _, row_limit: _, shard: _ }
                | ReadTarget::ScanWithPartitionHashes { range, row_limit: _ } => {
                    self.check_range(Role::ReadOnly, range)
                }
            },
            RegionOperation::Commit(txn) => self.check_txn(txn),
            RegionOperation::Reserve(request) => {
                request.keys.iter().try_for_each(|key| self.check_key(Role::ReadWrite, key))
            }
            RegionOperation::FindOutcome { query, .. } => {
                self.check_key(Role::ReadOnly, &query.0.anchor_key)
            }
            // Only the owner knows the transaction's random ID.
            RegionOperation::Release(_) => self.check_role(Role::ReadWrite),
            RegionOperation::GetReplicaStatus => self.check_role(Role::Monitor),
            RegionOperation::MeasureHistory(_) => self.check_every_key(Role::ReadOnly),
            RegionOperation::DescribeSurvivor => {
                self.check_action(Role::Admin, || "describe a surviving replica".into())
            }
            RegionOperation::Checksum(_) => {
                self.check_action(Role::Admin, || "verify replicas".into())
            }
            RegionOperation::Lock(_)
            | RegionOperation::Resolve { .. }
            | RegionOperation::RecordOutcome { .. } => self.check_role(Role::Node),
        }
    }

    fn check_txn(&self, txn: &Txn) -> Result<(), Error> {
        let Txn { header: _, first_try_ms: _, conditions, read_set, mutations } = txn;
        self.check_commit(mutations, conditions, read_set)
    }

    /// The first poll fixes the ranges, and a store sends no change outside them, whichever regions
    /// are added. A later poll needs the subscription's random ID, which only its creator has, and the
    /// prefixes that admitted the first one.
    fn authorize_poll(&self, poll: &mut FeedPoll) -> Result<(), Error> {
        let FeedPoll {
            subscription,
            sequence,
            ranges,
            filter: _,
            is_reserved,
            removed: _,
            added: _,
            ceiling: _,
            is_immediate: _,
            max_frame_bytes: _,
        } = poll;
        *is_reserved &= self.has_feed_right(|_| true) || self.has_role(Role::Backup);
        *subscription = self.derive_subscription_id(*subscription);
        if *sequence != 0 {
            return self.check_role(Role::ReadOnly);
        }
        self.check_feed(ranges).map(|()| self.restrict_owners(poll))
    }

    /// A caller below `admin` uses only the shares of its own feeds, whatever its poll claims.
    fn restrict_owners(&self, poll: &mut FeedPoll) {
        let claimed_owner = poll.list_owners().next();
        if self.has_role(Role::Admin) {
            return poll.set_owners(claimed_owner);
        }
        let owners = (self.get_feed_names().iter().map(|it| SubscriptionOwner::from_feed_name(it)))
            .chain(self.has_role(Role::Backup).then_some(SubscriptionOwner::BACKUPS));
        match owners.clone().find(|owner| Some(*owner) == claimed_owner) {
            Some(owner) => poll.set_owners([owner]),
            None => poll.set_owners(owners),
        }
    }

    /// Returns the ID under which the stores know the caller's subscription `id`. It is the same on every
    /// connection and through every proxy. With other prefixes it differs, so the caller finds no
    /// subscription, and its new first poll is checked. The hash is one-way, so no other `id` finds it.
    fn derive_subscription_id(&self, id: SubscriptionId) -> SubscriptionId {
        let Some(ranges) = self.get_ranges() else { return id };
        let digest = Sha256::digest(codec::encode(&(id, ranges)));
        SubscriptionId(u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")))
    }

    fn authorize_placement(&self, request: &mut PlacementRequest) -> Result<(), Error> {
        match request {
            PlacementRequest::GetTopology
            | PlacementRequest::GetTopologyAbove(_)
            | PlacementRequest::GetStatus => self.check_role(Role::Monitor),
            PlacementRequest::CheckHistory(_)
            | PlacementRequest::RaiseBound(_)
            | PlacementRequest::GetTimelines => self.check_role(Role::ReadOnly),
            PlacementRequest::Announce(command) => self.authorize_bulk_command(command),
            // The reply's keys are masked.
            PlacementRequest::GetRouteIndex => self.check_role(Role::ReadOnly),
            PlacementRequest::GetRoutes { range, limit: _ } => self.narrow_from_start(range),
            PlacementRequest::GetRoutesOfRanges { ranges, limit: _ } => {
                ranges.iter_mut().try_for_each(|range| self.narrow_from_start(range))
            }
            PlacementRequest::GetRoutesAround(query) => self.narrow_query(query),
            PlacementRequest::Feed(request) => self.authorize_named_feed_request(request),
            PlacementRequest::Operate(OperatorRequest::ListGaps(ranges)) => self.check_feed(ranges),
            PlacementRequest::StageSplitKeys { .. } => {
                self.check_action(Role::Admin, || "stage split keys".into())
            }
            PlacementRequest::GetRegionSpans => {
                self.check_action(Role::Admin, || "list the spans of all regions".into())
            }
            PlacementRequest::CreateRegions { split_key_count, .. } => self.check_audited_action(
                Role::Admin,
                format!("create regions at {split_key_count} split keys"),
            ),
            PlacementRequest::Restore(RestoreRequest::CreateRegions { cluster, .. }) => self
                .check_audited_action(
                    Role::Admin,
                    format!("create regions from the backup {:?}", cluster.source.location),
                ),
            PlacementRequest::Restore(RestoreRequest::Describe | RestoreRequest::Confirm) => {
                self.check_action(Role::Admin, || "follow a restore".into())
            }
            PlacementRequest::Operate(request) => self.authorize_operator(request, None),
            PlacementRequest::OperateAt(request, time) => {
                self.authorize_operator(request, Some(time.issued_ts))
            }
            PlacementRequest::Join { addresses, replaces, .. }
            | PlacementRequest::JoinMember { addresses, replaces, .. } => {
                let replacement = replaces.map(|node| format!(" in place of node {node}"));
                let action =
                    format!("join at {}{}", addresses.peer, replacement.unwrap_or_default());
                self.check_audited_action(Role::Node, action)
            }
            PlacementRequest::GetExcerpt
            | PlacementRequest::ReportDivergence(_)
            | PlacementRequest::GetInitialRegions { .. } => self.check_role(Role::Node),
        }
    }

    /// `issued_ts` tells a second command from a repetition of the first.
    fn authorize_operator(
        &self,
        request: &OperatorRequest,
        issued_ts: Option<Timestamp>,
    ) -> Result<(), Error> {
        let action = match request {
            OperatorRequest::ListNodes
            | OperatorRequest::CheckStop { .. }
            | OperatorRequest::CheckRetirement(_)
            | OperatorRequest::Locate(_)
            | OperatorRequest::ChooseMergeBoundary(_)
            | OperatorRequest::ListGaps(_)
            | OperatorRequest::Recover { step: RecoveryStep::ListRegions(_), .. } => None,
            // A backup holds the settings.
            OperatorRequest::UpdateSettings(changes) if changes.is_empty() => {
                match self.has_role(Role::Backup) {
                    true => return Ok(()),
                    false => None,
                }
            }
            OperatorRequest::Recover { lost, .. } => Some(format!("Recover({lost:?})")),
            OperatorRequest::Drain(_)
            | OperatorRequest::UndoDrain(_)
            | OperatorRequest::Remove(_)
            | OperatorRequest::Split(_)
            | OperatorRequest::Merge(_)
            | OperatorRequest::Move { .. }
            | OperatorRequest::TransferLeader { .. }
            | OperatorRequest::UpdateSettings(_)
            | OperatorRequest::FinalizeUpgrade => Some(format!("{request:?}")),
        };
        match (action, issued_ts) {
            (None, _) => self.check_action(Role::Admin, || format!("{request:?}")),
            (Some(action), None) => self.check_audited_action(Role::Admin, action),
            (Some(action), Some(timestamp)) => {
                self.check_audited_action(Role::Admin, format!("{action} at {timestamp}"))
            }
        }
    }

    fn authorize_bulk_command(&self, command: &BulkCommand) -> Result<(), Error> {
        let (role, action) = match command {
            BulkCommand::Backup => {
                return self.check_audited_range(
                    Role::ReadOnly,
                    &KeyRange::default(),
                    "backup".into(),
                );
            }
            BulkCommand::Restore => (Role::ReadWrite, "restore".into()),
            BulkCommand::Import => (Role::ReadWrite, "import".into()),
            BulkCommand::Export(range) => {
                let action = format!("export {}", describe_range(range));
                return self.check_audited_range(Role::ReadOnly, range, action);
            }
            BulkCommand::DeletePrefix(prefix) => return self.authorize_prefix_deletion(prefix),
        };
        self.check_audited_action(role, action)
    }

    pub fn authorize_prefix_deletion(&self, prefix: &[u8]) -> Result<(), Error> {
        let (range, action) =
            (KeyRange::from_prefix(prefix), format!("delete prefix {}", describe_key(prefix)));
        self.check_audited_range(Role::ReadWrite, &range, action)
    }

    fn check_audited_range(
        &self,
        role: Role,
        range: &KeyRange,
        action: String,
    ) -> Result<(), Error> {
        self.find_range(role, || action.clone(), |it| it.contains_range(range))?;
        self.audit_action(action)
    }

    fn authorize_named_feed_request(&self, request: &mut FeedRequest) -> Result<(), Error> {
        match request {
            FeedRequest::List | FeedRequest::GetStatus { .. } => {
                self.check_every_key(Role::ReadOnly)
            }
            // They include the settings.
            FeedRequest::ListCatalogChanges { from_ts: _ } => self.check_role(Role::Backup),
            FeedRequest::Report { name, consumer: _, sent_ts: _, readable_ranges }
            | FeedRequest::Describe { name, readable_ranges }
            | FeedRequest::GetShard { name, shard_index: _, readable_ranges } => {
                self.authorize_consumer(name, readable_ranges)
            }
            FeedRequest::Consume { name, request } => {
                self.authorize_consumer(name, &mut request.readable_ranges)?;
                self.authorize_consumer_change("consume", name)
            }
            FeedRequest::Update { name, update, readable_ranges, source: _ } => match update {
                FeedUpdate::Acknowledge { .. } => {
                    self.authorize_consumer(name, readable_ranges)?;
                    self.authorize_consumer_change("acknowledge", name)
                }
                // It would bypass the checks of `Consume`.
                FeedUpdate::Attach { .. } => self.check_role(Role::Node),
                // These decide how much history the whole cluster keeps.
                FeedUpdate::Create { request_ts, .. } => {
                    self.authorize_feed_change("create", name, *request_ts)
                }
                FeedUpdate::Seek { request_ts, .. } => {
                    self.authorize_feed_change("seek", name, *request_ts)
                }
                FeedUpdate::Drop { request_ts } => {
                    self.authorize_feed_change("drop", name, *request_ts)
                }
            },
        }
    }

    pub fn authorize_feed_change(
        &self,
        verb: &str,
        name: &str,
        request_ts: Timestamp,
    ) -> Result<(), Error> {
        let is_backup_feed = is_hold_name(name) || name.starts_with(CHANGE_LOG_NAME_PREFIX);
        // The hold of a restore also pauses expiry.
        let role =
            if is_backup_feed && !is_restore_hold_name(name) { Role::Backup } else { Role::Admin };
        self.check_audited_action(role, format!("{verb} feed {name:?} at {request_ts}"))
    }

    /// Only the placement service knows the keys of the feed, so the request takes the caller's along.
    fn authorize_consumer(
        &self,
        name: &str,
        readable_ranges: &mut Option<Vec<KeyRange>>,
    ) -> Result<(), Error> {
        *readable_ranges = self.get_ranges().map(Vec::from);
        self.check_named_feed_consumer(name)
    }

    fn narrow_from_start(&self, range: &mut KeyRange) -> Result<(), Error> {
        *range = self.narrow_range(range, Position::At(&range.start))?;
        Ok(())
    }

    fn narrow_query(&self, query: &mut RouteQuery) -> Result<(), Error> {
        query.range = self.narrow_range(&query.range, query.get_position())?;
        Ok(())
    }

    /// A router asks for the region at `position`, and for the rest of `range` only to fill its cache.
    /// So that position must be allowed, and the rest is cut off at the bounds of its prefix.
    fn narrow_range(&self, range: &KeyRange, position: Position) -> Result<KeyRange, Error> {
        let describe_action = || match position {
            Position::At(key) => format!("route to key {}", describe_key(key)),
            Position::Before(end) => format!("route to the keys before {}", describe_key(end)),
        };
        let Some(allowed) =
            self.find_range(Role::ReadOnly, describe_action, |it| position.is_within(it))?
        else {
            return Ok(range.clone());
        };
        allowed.intersect(range).ok_or_else(|| Error::InvalidArgument("the range is empty".into()))
    }
}
