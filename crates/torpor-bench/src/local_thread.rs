//! A thread with a single-threaded runtime and its own state, so that operations need no cross-thread
//! wake-up and no atomic reference count.

use std::rc::Rc;

use anyhow::{Context, Result};
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};

type Job<T> = Box<dyn FnOnce(Rc<T>) + Send>;

/// Dropping it cancels the thread's tasks and ends the thread.
pub struct LocalThread<T> {
    jobs: mpsc::Sender<Job<T>>,
}

impl<T: 'static> LocalThread<T> {
    pub async fn start(
        name: String,
        create_state: impl AsyncFnOnce() -> Result<T> + Send + 'static,
    ) -> Result<Self> {
        Self::start_with_runtime(name, Builder::new_current_thread(), create_state).await
    }

    /// The jobs run on the new thread, and the tasks of `tokio::spawn` on the runtime of `builder`.
    pub async fn start_with_runtime(
        name: String,
        mut builder: Builder,
        create_state: impl AsyncFnOnce() -> Result<T> + Send + 'static,
    ) -> Result<Self> {
        let (jobs, mut job_receiver) = mpsc::channel::<Job<T>>(1);
        let (result_sender, result_receiver) = oneshot::channel();
        let run_jobs = async move || match create_state().await {
            Err(error) => drop(result_sender.send(Err(error))),
            Ok(state) => {
                let state = Rc::new(state);
                let _ = result_sender.send(Ok(()));
                while let Some(job) = job_receiver.recv().await {
                    job(state.clone());
                }
            }
        };
        std::thread::Builder::new().name(name).spawn(move || {
            let runtime = builder.enable_all().build();
            LocalSet::new().block_on(&runtime.expect("cannot create a tokio runtime"), run_jobs());
        })?;
        result_receiver.await.context("a load thread panicked")??;
        Ok(Self { jobs })
    }

    /// Starts `job` on the thread. It continues if the returned receiver is dropped.
    pub async fn spawn<R: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Rc<T>) -> R + Send + 'static,
    ) -> oneshot::Receiver<R> {
        let (sender, receiver) = oneshot::channel();
        let start_job =
            move |state| drop(spawn_local(async move { sender.send(job(state).await) }));
        // If the thread has ended, `sender` is dropped here and the receiver reports it.
        let _ = self.jobs.send(Box::new(start_job)).await;
        receiver
    }

    pub async fn run<R: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Rc<T>) -> Result<R> + Send + 'static,
    ) -> Result<R> {
        self.spawn(job).await.await.context("a load thread panicked")?
    }
}
