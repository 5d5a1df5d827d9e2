//! One machine: its storage, its faults, and the process that may run on it.

mod callers;
mod checkpointer;
mod context;
mod cpu;
mod credit;
mod engine;
mod inbox;
mod load_monitor;
mod log_writer;
mod member;
mod process;
mod runtime;
mod store;
mod thread;
mod topology_view;

use std::sync::Arc;
use std::time::Duration;

use torpor_engine::MemoryEngine;
use torpor_log::{Log, MemoryDisk, Stream};
use torpor_proto::NodeId;
use torpor_proto::inventory::Inventory;
use torpor_proto::message::NodeMessage;
use torpor_proto::routed::RoutedPayload;
use torpor_store::Recovery;
use torpor_store::Task;

use crate::environment::{Environment, Event};
use crate::fault::Fault;
use crate::network::Payload;
use crate::node_set::NodeSet;
pub(crate) use engine::{AppliedVersions, AppliedWrites};
pub(crate) use process::{AnySession, Process};
pub use runtime::Runtime;
use thread::ThreadId;

pub(crate) enum LocalEvent {
    Start,
    Restart,
    RunThread(ThreadId),
    ThreadTimer(ThreadId),
    WitnessTimer,
    /// The role has given the witness an input.
    DriveWitness,
    AttestDisk,
    WitnessPositions {
        worker_index: usize,
        sequence: u64,
        stores: Vec<NodeId>,
    },
    CertifyMemberLog {
        leader: NodeId,
        position: torpor_proto::raft::LogPosition,
    },
    /// Ends the sleep or the call with this ID.
    RuntimeTimer(u64),
    RunTask {
        worker_index: usize,
        task: Box<Task>,
    },
    SyncLog,
    CheckpointTimer,
    /// A checkpoint that a script asks for.
    StartCheckpoint,
    /// The start of a checkpoint reaches a worker late.
    StartLateWorker {
        worker_index: usize,
    },
    FlushEngine,
}

/// The steps of a store after which a crash leaves its recovery the most to do.
#[derive(Clone, Copy, PartialEq, Eq, strum::VariantArray)]
pub(crate) enum StoreStep {
    Recovered,
    AppliedSplit,
    AppliedMerge,
    /// One worker has written the region records of a checkpoint.
    WroteRecords,
    FlushedEngine,
    TruncatedLog,
    RetainedRange,
    ReleasedRange,
    DeletedRange,
    ImportedChunk,
    StoredLogPage,
}

/// The data directory of a node.
pub struct Storage {
    log_disk: MemoryDisk,
    pub(crate) engine: Arc<MemoryEngine>,
    /// The store has created its replicas, and has not started since.
    pub(crate) is_first_start: bool,
    /// The node has run on newer data than this.
    pub(crate) is_old: bool,
}

impl Storage {
    pub(crate) fn new(environment: &mut Environment) -> Self {
        let miss_percent = environment.config.cache_miss_percent;
        let engine = MemoryEngine::with_cache_misses(environment.random.draw_u64(), miss_percent);
        Self {
            log_disk: MemoryDisk::default(),
            engine: Arc::new(engine),
            is_first_start: false,
            is_old: false,
        }
    }

    /// Replays a copy of a store's disk, as the recovery of a restored cluster does.
    pub fn take_inventory(self) -> Inventory {
        let mut recovery = Recovery::new(self.engine).expect("the engine recovers");
        let log = Log::open(self.log_disk, |_, _| Ok(())).expect("the log recovers");
        recovery
            .replay_log(|visit| log.read_records(Stream::Data, visit))
            .expect("the log replays");
        recovery.take_inventory()
    }

    /// Returns what a snapshot of the block device would hold.
    pub(crate) fn create_copy(&self, seed: u64) -> Self {
        let log_disk = self.log_disk.create_copy();
        log_disk.crash(seed);
        Self { log_disk, engine: Arc::new(self.engine.simulate_crash(seed)), ..*self }
    }
}

/// The combined effect of the active faults on one node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Conditions {
    pub is_crashed: bool,
    is_powered_off: bool,
    is_paused: bool,
    /// One bit per worker index.
    paused_workers: u32,
    is_disk_hung: bool,
    is_disk_full: bool,
    is_buffer_exhausted: bool,
    is_handing_over: bool,
    extra_disk_latency: Duration,
    clock_offset_ms: i64,
}

impl Conditions {
    pub fn new<'a>(id: NodeId, faults: impl Iterator<Item = &'a Fault>) -> Self {
        let mut conditions = Self::default();
        for fault in faults {
            match *fault {
                Fault::Crash { node, is_power_loss } if node == id => {
                    conditions.is_crashed = true;
                    conditions.is_powered_off |= is_power_loss;
                }
                Fault::PauseProcess(node) if node == id => conditions.is_paused = true,
                Fault::PauseWorker { store, worker_index } if store == id => {
                    conditions.paused_workers |= 1 << worker_index;
                }
                Fault::FillDisk(node) if node == id => conditions.is_disk_full = true,
                Fault::ExhaustWriteBuffer(node) if node == id => {
                    conditions.is_buffer_exhausted = true
                }
                Fault::HandOver(node) if node == id => conditions.is_handing_over = true,
                Fault::HangDisk(node) if node == id => conditions.is_disk_hung = true,
                Fault::SlowDisk { node, max_latency } if node == id => {
                    conditions.extra_disk_latency = max_latency.max(conditions.extra_disk_latency);
                }
                Fault::StepClock { node, offset_ms } if node == id => {
                    conditions.clock_offset_ms += offset_ms;
                }
                _ => {}
            }
        }
        conditions
    }

    fn is_blocking(&self, event: &Event) -> bool {
        use LocalEvent::{FlushEngine, RunTask, RunThread, Start, SyncLog, ThreadTimer};
        let Event::Local { event, .. } = event else { return self.is_paused };
        self.is_paused
            || match event {
                RunThread(ThreadId::Worker(index)) | ThreadTimer(ThreadId::Worker(index)) => {
                    self.paused_workers & (1 << index) != 0
                }
                Start | RunTask { .. } | SyncLog | FlushEngine => self.is_disk_hung,
                _ => false,
            }
    }
}

pub(crate) struct Node {
    pub id: NodeId,
    pub is_member: bool,
    pub storage: Storage,
    pub process: Option<Process>,
    pub conditions: Conditions,
    /// Counts the processes that have run on this node.
    generation: u32,
    /// The events that a pause or a hung disk holds up, in order.
    blocked_events: Vec<Event>,
}

impl Node {
    pub fn new(id: NodeId, environment: &mut Environment) -> Self {
        Self {
            id,
            is_member: NodeSet::MEMBERS.contains(id),
            storage: Storage::new(environment),
            process: None,
            conditions: Conditions::default(),
            generation: 0,
            blocked_events: Vec::new(),
        }
    }

    pub fn is_serving(&self) -> bool {
        self.process.as_ref().is_some_and(Process::is_serving)
    }

    pub fn set_conditions(&mut self, environment: &mut Environment, conditions: Conditions) {
        self.conditions = conditions;
        self.storage.engine.set_flush_backlog(match conditions.is_buffer_exhausted {
            true => torpor_engine::FlushBacklog::Exhausted,
            false => torpor_engine::FlushBacklog::Small,
        });
        if let Some(process) = &mut self.process {
            process.set_conditions(environment, conditions);
        }
        for event in self.blocked_events.drain(..) {
            environment.queue.push(environment.now, event);
        }
    }

    pub fn schedule_start(&mut self, environment: &mut Environment) {
        self.schedule_event(environment, LocalEvent::Start);
    }

    pub fn schedule_event(&mut self, environment: &mut Environment, event: LocalEvent) {
        let event = Event::Local { node: self.id, generation: self.generation, event };
        environment.queue.push(environment.now, event);
    }

    /// Ends the process without warning.
    pub fn crash(&mut self, environment: &mut Environment, is_power_loss: bool) {
        self.generation += 1;
        self.blocked_events.clear();
        if let Some(process) = self.process.take() {
            process.add_coverage(&mut environment.coverage);
            if !is_power_loss {
                self.reset_connections(environment);
            }
        }
        // The engine has no log of its own, so even a kill loses what it has not flushed.
        let seed = environment.random.draw_u64();
        self.storage.engine = Arc::new(self.storage.engine.simulate_crash(seed));
        if is_power_loss {
            self.storage.log_disk.crash(seed);
        }
    }

    fn reset_connections(&self, environment: &mut Environment) {
        for peer in (NodeSet::ALL - self.id).iter() {
            environment.send_payload(self.id, peer, Payload::Reset);
            let handshake_peers = &mut environment.handshake_peers[peer.0 as usize];
            *handshake_peers = *handshake_peers - self.id;
        }
        environment.handshake_peers[self.id.0 as usize] = NodeSet::EMPTY;
    }

    pub fn handle_event(&mut self, environment: &mut Environment, event: Event) {
        if self.conditions.is_blocking(&event) {
            return self.blocked_events.push(event);
        }
        match (event, &mut self.process) {
            (Event::Local { generation, .. }, _) if generation != self.generation => {}
            (Event::Local { event: LocalEvent::Restart, .. }, _) => {
                self.crash(environment, false);
                self.schedule_start(environment);
            }
            (Event::Local { event: LocalEvent::Start, .. }, _) => {
                self.reset_connections(environment);
                self.process = Some(Process::start(environment, self));
                self.storage.is_first_start = false;
            }
            (Event::Local { event, .. }, Some(process)) => process.handle_event(environment, event),
            (Event::Arrival(packet), Some(process)) => process.handle_packet(environment, *packet),
            (Event::Arrival(packet), None) if !self.conditions.is_powered_off => {
                let call_id = match packet.get_message() {
                    Some(&NodeMessage::Request { id, .. }) => Some(id),
                    Some(
                        NodeMessage::Check(_)
                        | NodeMessage::Member(_)
                        | NodeMessage::ToPlacement(_),
                    ) => None,
                    Some(NodeMessage::Routed(routed))
                        if matches!(routed.payload, RoutedPayload::ToPlacement(_)) =>
                    {
                        None
                    }
                    _ => return,
                };
                environment.send_payload(self.id, packet.from, Payload::Refused { call_id });
            }
            (_, None) => {}
        }
        if self.process.as_ref().is_some_and(Process::has_exited) {
            self.crash(environment, false);
        }
    }
}
