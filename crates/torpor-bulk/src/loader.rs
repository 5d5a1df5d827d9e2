//! Writes windows of mutations in parallel where their keys allow it.
//!
//! One region applies its writes on one thread. Input in key order would keep only the last region
//! busy, so each large window gets a region of its own, and several windows are written at once.

use std::borrow::Borrow;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use torpor_client::{Client, Error, Key, KeyRange, Mutation};
use torpor_proto::keys::get_successor;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};

use crate::writer::Writer;

const MAX_LANES: usize = 6;
/// A window with fewer bytes in its first region does not split that region.
const MIN_SPLIT_BYTES: usize = 8 << 20;
const SPLIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SPLIT_TIMEOUT: Duration = Duration::from_secs(2);

/// A task that writes overlapping windows in order.
struct Lane {
    /// Covers every window that the lane has received. The ranges of all lanes are disjoint.
    range: KeyRange,
    windows: mpsc::Sender<Vec<Mutation>>,
    task: AbortOnDropHandle<Result<u64>>,
}

pub(crate) struct Loader<F> {
    client: Client,
    create_writer: F,
    /// The oldest first.
    lanes: Vec<Lane>,
    written_count: u64,
}

impl<F: Fn() -> Writer> Loader<F> {
    pub fn new(client: &Client, create_writer: F) -> Self {
        Self { client: client.clone(), create_writer, lanes: Vec::new(), written_count: 0 }
    }

    /// Starts to write `mutations`, which are strictly ascending by key. Each commits after the
    /// mutations of its key in earlier calls.
    pub async fn write_window(&mut self, mutations: Vec<Mutation>) -> Result<()> {
        let (Some(first), Some(last)) = (mutations.first(), mutations.last()) else {
            return Ok(());
        };
        let mut range = KeyRange::new(first.key().clone(), get_successor(last.key()));
        let mut overlapping =
            Vec::from_iter(self.lanes.extract_if(.., |lane| lane.range.overlaps(&range)));
        // Only one lane can order this window after its own, so the others must finish first.
        let newest_lane = overlapping.pop();
        for lane in overlapping {
            self.finish_lane(lane).await?;
        }
        let lane = match newest_lane {
            Some(lane) => {
                range.start = range.start.min(lane.range.start.clone());
                range.end = range.end.max(lane.range.end.clone());
                Lane { range, ..lane }
            }
            None => {
                if self.lanes.len() == MAX_LANES {
                    let oldest_lane = self.lanes.remove(0);
                    self.finish_lane(oldest_lane).await?;
                }
                self.start_lane(range)
            }
        };
        if lane.windows.send(mutations).await.is_err() {
            // The task has failed, so this returns its error.
            return self.finish_lane(lane).await;
        }
        self.lanes.push(lane);
        Ok(())
    }

    /// Waits for every transaction, and returns the number of mutations that were committed.
    pub async fn finish(mut self) -> Result<u64> {
        for lane in std::mem::take(&mut self.lanes) {
            self.finish_lane(lane).await?;
        }
        Ok(self.written_count)
    }

    fn start_lane(&self, range: KeyRange) -> Lane {
        let (windows, mut receiver) = mpsc::channel::<Vec<Mutation>>(1);
        let (client, mut writer) = (self.client.clone(), (self.create_writer)());
        let task = tokio::spawn(async move {
            if let Some(first_window) = receiver.recv().await {
                split_before(&client, &first_window).await;
                writer.write_sorted(first_window).await?;
            }
            loop {
                // An idle lane still commits, and reports its progress.
                let window = tokio::select! {
                    biased;
                    window = receiver.recv() => window,
                    result = writer.flush() => match result {
                        Ok(_) => receiver.recv().await,
                        Err(error) => return Err(error),
                    },
                };
                let Some(window) = window else { return writer.flush().await };
                writer.write_sorted(window).await?;
            }
        });
        Lane { range, windows, task: AbortOnDropHandle::new(task) }
    }

    async fn finish_lane(&mut self, lane: Lane) -> Result<()> {
        drop(lane.windows);
        self.written_count += lane.task.await??;
        Ok(())
    }
}

/// Starts a region at the first of `mutations`, which are ascending by key, if they would add much
/// data to its region. A failure costs only time: the region then splits by size.
pub(crate) async fn split_before(client: &Client, rows: &[impl Borrow<Mutation> + Sync]) {
    let Some(key) = rows.first().map(|row| row.borrow().key()) else { return };
    let split_region = async {
        let range = client.get_router().get_region_range(key, SPLIT_TIMEOUT).await?;
        let region_part = rows.iter().take_while(|&row| range.ends_after(row.borrow().key()));
        if region_part.map(|row| row.borrow().count_bytes()).sum::<usize>() < MIN_SPLIT_BYTES {
            return Ok(());
        }
        // `Split` of an existing boundary would exempt it from automatic merges.
        while !is_region_start(client, key).await? {
            let request = OperatorRequest::Split(key.clone());
            client.get_admin_client().send_operator_command(&request, SPLIT_TIMEOUT).await?;
            tokio::time::sleep(SPLIT_POLL_INTERVAL).await;
        }
        Ok::<_, Error>(())
    };
    let _ = tokio::time::timeout(SPLIT_TIMEOUT, split_region).await;
}

async fn is_region_start(client: &Client, key: &Key) -> Result<bool, Error> {
    let request = PlacementRequest::Operate(OperatorRequest::Locate(key.clone()));
    Ok(match client.get_router().call_placement(request, SPLIT_TIMEOUT).await? {
        PlacementResponse::Operator(OperatorResponse::Progress(progress)) => {
            progress.region.is_some_and(|region| region.range.start == key)
        }
        _ => false,
    })
}
