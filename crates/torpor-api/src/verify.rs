//! Conversions of the messages about the verification of replicas.

use torpor_admin::{Divergence, DivergentKey, UncheckedReplica, VerifyOptions, VerifyReport};
use torpor_proto::Error;

use crate::read::build_scan_range;
use crate::v1;

impl TryFrom<v1::VerifyReplicasRequest> for VerifyOptions {
    type Error = Error;

    fn try_from(request: v1::VerifyReplicasRequest) -> Result<Self, Error> {
        Ok(Self {
            range: build_scan_range(&request.prefix, request.start, request.end)?,
            bytes_per_second: request.bytes_per_second.unwrap_or(Self::default().bytes_per_second),
        })
    }
}

impl From<VerifyReport> for v1::VerifyProgress {
    fn from(report: VerifyReport) -> Self {
        Self {
            complete: report.is_complete,
            verified: report.is_verified(),
            read_ts: report.read_ts.0,
            region_count: report.region_count,
            row_count: report.row_count,
            byte_count: report.byte_count,
            divergent_region_count: report.divergent_region_count,
            unchecked_replica_count: report.unchecked_replica_count,
            divergences: report.divergences.into_iter().map(Into::into).collect(),
            unchecked_replicas: report.unchecked_replicas.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<Divergence> for v1::Divergence {
    fn from(divergence: Divergence) -> Self {
        let missing_rows = (divergence.missing_row_counts.into_iter())
            .map(|(store, row_count)| v1::MissingRows { store_id: store.0, row_count });
        Self {
            region_id: divergence.region.0,
            range: Some(divergence.range.into()),
            store_ids: divergence.stores.iter().map(|store| store.0).collect(),
            missing_rows: missing_rows.collect(),
            key_count: divergence.key_count,
            first_keys: divergence.first_keys.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<DivergentKey> for v1::DivergentKey {
    fn from(key: DivergentKey) -> Self {
        let versions = key.versions.into_iter().map(|(store, digest)| v1::ReplicaVersion {
            store_id: store.0,
            commit_ts: digest.map_or(0, |digest| digest.commit_ts.0),
            value_hash: digest.map(|digest| digest.value_hash),
        });
        Self { key: key.key, read_ts: key.read_ts.0, versions: versions.collect() }
    }
}

impl From<UncheckedReplica> for v1::UncheckedReplica {
    fn from(replica: UncheckedReplica) -> Self {
        let UncheckedReplica { region, range, store, reason } = replica;
        Self { region_id: region.0, range: Some(range.into()), store_id: store.0, reason }
    }
}
