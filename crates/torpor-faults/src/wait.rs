//! Polling with a timeout.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Calls `attempt` until it succeeds. After `timeout`, returns its last error.
pub async fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if Instant::now() > deadline => {
                return Err(anyhow!("waited {timeout:?} until {description}: {error:#}"));
            }
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
