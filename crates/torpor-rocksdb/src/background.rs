//! A thread that runs one function whenever it is woken, and otherwise uses no CPU.

use std::io;
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::thread::{self, JoinHandle};

/// Dropping it waits for the run in progress.
pub struct BackgroundThread {
    /// `None` only during the drop.
    handles: Option<(SyncSender<()>, JoinHandle<()>)>,
}

impl BackgroundThread {
    pub fn spawn(name: &str, mut run: impl FnMut() + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let builder = thread::Builder::new().name(name.into());
        let thread = builder.spawn(move || receiver.iter().for_each(|()| run()))?;
        Ok(Self { handles: Some((sender, thread)) })
    }

    /// Never blocks. A run starts after this call.
    pub fn request_run(&self) {
        let (sender, thread) = self.handles.as_ref().expect("the thread is not being dropped");
        let is_running = sender.try_send(()) != Err(TrySendError::Disconnected(()));
        assert!(is_running, "the thread {:?} has panicked", thread.thread().name());
    }
}

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.handles.take() {
            drop(sender);
            // The thread has reported its own panic, if any.
            let _ = thread.join();
        }
    }
}
