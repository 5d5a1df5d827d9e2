//! Executes a placement member's long reads of routes, outside its mutex and its peer threads.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Sender, channel};

use torpor_placement::RouteRead;

use crate::outbox::{Outbox, ReplyTarget};

/// At about 1.5 µs each, they are read well within a caller's timeout, so no queued read is sent again.
const MAX_QUEUED_REGIONS: usize = 1 << 16;

pub struct RouteReader {
    reads: Sender<(Box<RouteRead>, ReplyTarget)>,
    queued_count: Arc<AtomicUsize>,
}

impl RouteReader {
    pub fn start(mut outbox: Outbox) -> std::io::Result<Self> {
        let (reads, receiver) = channel();
        let reader = Self { reads, queued_count: Arc::default() };
        let queued_count = reader.queued_count.clone();
        std::thread::Builder::new().name("routes".into()).spawn(move || {
            // On a busy core, the threads that carry votes and timestamps go first.
            torpor_rocksdb::lower_thread_priority();
            for (read, target) in receiver {
                outbox.add_reply(target, read.execute());
                outbox.send_output();
                queued_count.fetch_sub(read.count_regions(), Relaxed);
            }
        })?;
        Ok(reader)
    }

    /// Returns the regions that the queue has space for. The member refuses the reads beyond that.
    pub fn get_capacity(&self) -> usize {
        MAX_QUEUED_REGIONS.saturating_sub(self.queued_count.load(Relaxed))
    }

    pub fn submit_read(&self, read: Box<RouteRead>, target: ReplyTarget) {
        self.queued_count.fetch_add(read.count_regions(), Relaxed);
        self.reads.send((read, target)).expect("the thread is running");
    }
}
