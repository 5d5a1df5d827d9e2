//! A store's durable copy of the gaps. It outlasts the loss of all members, and the store validates reads with it.

use anyhow::{Result, bail};
use torpor_placement::limit_gaps;
use torpor_proto::disaster::Gap;
use torpor_proto::inventory::LossRecord;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::{ClusterId, KeyRange};

use crate::bootstrap::client::{Endpoints, create_unexpected_error, retry_attempt};
use crate::data_directory::DataDirectory;
use crate::process::Process;

const FILE_NAME: &str = "losses";
/// The file is about 20 times as large, and every start parses it.
const MAX_GAP_BYTES: usize = 256 << 10;

pub(super) fn read_losses(directory: &DataDirectory) -> Result<Option<LossRecord>> {
    directory.read_file(FILE_NAME)
}

fn write_losses(directory: &DataDirectory, record: &LossRecord) -> Result<()> {
    directory.write_file(FILE_NAME, &limit_record_size(record))
}

/// A recovery can write the file at any time after the store's first start.
pub(super) fn update_losses(process: &Process, update: impl FnOnce(&mut LossRecord)) -> Result<()> {
    let _guard = process.recovery_state.loss_file_lock.lock();
    let mut record = read_losses(&process.data_directory)?.unwrap_or_default();
    update(&mut record);
    write_losses(&process.data_directory, &record)
}

/// Widens large gaps, which would exceed the limit of a request, and take gigabytes in the file.
pub(super) fn limit_record_size(record: &LossRecord) -> LossRecord {
    LossRecord { gaps: limit_gaps(&record.gaps, &[KeyRange::default()], MAX_GAP_BYTES), ..*record }
}

/// A recovery writes its gap before its members start, so the result is complete once a member has answered.
pub fn read_gaps(directory: &DataDirectory) -> Result<Vec<Gap>> {
    Ok(read_losses(directory)?.unwrap_or_default().gaps)
}

/// Creates the file of a store that joins after a recovery of the placement service.
pub async fn download_gaps(
    directory: &DataDirectory,
    endpoints: &Endpoints,
    cluster: ClusterId,
) -> Result<()> {
    write_losses(directory, &fetch_losses(endpoints, cluster).await?)
}

pub(super) async fn fetch_losses(endpoints: &Endpoints, cluster: ClusterId) -> Result<LossRecord> {
    let request = PlacementRequest::Operate(OperatorRequest::ListGaps(vec![KeyRange::default()]));
    let attempt = async || endpoints.call_placement(cluster, request.clone()).await;
    let PlacementResponse::Operator(OperatorResponse::Gaps(gaps)) =
        retry_attempt(None, attempt).await?
    else {
        bail!(create_unexpected_error());
    };
    Ok(LossRecord { gaps, pending_from_ts: None })
}
