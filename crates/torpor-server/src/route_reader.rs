//! Executes a placement member's long reads of routes, outside its mutex and its peer threads.

use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use torpor_placement::RouteRead;
use torpor_proto::Error;

use crate::outbox::{Outbox, ReplyTarget};

/// At about 1.5 µs each, they are read well within a caller's timeout, so no queued read is sent again.
const MAX_QUEUED_REGIONS: usize = 1 << 16;

pub struct RouteReader {
    reads: Sender<(Box<RouteRead>, ReplyTarget, OwnedSemaphorePermit)>,
    capacity: Arc<Semaphore>,
}

impl RouteReader {
    pub fn start(mut outbox: Outbox) -> std::io::Result<Self> {
        let (reads, receiver) = channel::<(Box<RouteRead>, _, _)>();
        std::thread::Builder::new().name("routes".into()).spawn(move || {
            for (read, target, _permit) in receiver {
                outbox.add_reply(target, read.execute());
                outbox.send_output();
            }
        })?;
        Ok(Self { reads, capacity: Arc::new(Semaphore::new(MAX_QUEUED_REGIONS)) })
    }

    /// Queues `read`, or adds its refusal to `outbox`.
    pub fn submit_read(&self, read: Box<RouteRead>, target: ReplyTarget, outbox: &mut Outbox) {
        match self.capacity.clone().try_acquire_many_owned(read.count_regions() as u32) {
            Ok(permit) => self.reads.send((read, target, permit)).expect("the thread is running"),
            Err(_) => {
                let message = format!(
                    "the placement member has reads of {MAX_QUEUED_REGIONS} routes queued; try again"
                );
                outbox.add_reply(target, Err(Error::Overloaded(message)));
            }
        }
    }
}
