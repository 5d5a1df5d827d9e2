//! Measures the deletion of many keys that share one deadline, and the resolved lag meanwhile.
//!
//! Usage: `measure_expiry ENDPOINT KEY_COUNT RANGE_COUNT`, on `torpor cluster up --regions RANGE_COUNT`.

use std::error::Error;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use torpor_client::{Client, ClientConfig, Expiry, FeedEvent, FeedOptions, Mutation};

/// The keys must be loaded within this time.
const DEADLINE_DELAY_MS: u64 = 25_000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [endpoint, key_count, range_count] = &arguments[..] else {
        return Err("usage: measure_expiry ENDPOINT KEY_COUNT RANGE_COUNT".into());
    };
    let (key_count, range_count): (usize, usize) = (key_count.parse()?, range_count.parse()?);
    let client = Client::connect(ClientConfig::new([endpoint])).await?.with_overload_wait();
    let deadline_ms = client.get_timestamp().await?.physical_ms() + DEADLINE_DELAY_MS;
    let writes = stream::iter(0..range_count).map(|range_index| {
        let puts = (range_index..key_count).step_by(range_count).map(|key_index| {
            let key = format!("bench/{range_index:010}/expiring/{key_index:010}");
            Mutation::create_put(
                key.into(),
                "done".into(),
                Some(Expiry::from_deadline_ms(deadline_ms)),
            )
        });
        client.write(puts.collect())
    });
    writes.buffer_unordered(128).try_collect::<Vec<_>>().await?;
    let mut feed = client.subscribe(FeedOptions::default()).await?;
    if client.get_timestamp().await?.physical_ms() >= deadline_ms {
        return Err("the deadline has passed while the keys were loaded".into());
    }
    let (mut expired_count, mut last_ms, mut resolved_ms, mut max_lag_ms) = (0, 0, 0, 0);
    while expired_count < key_count {
        for event in feed.read_events().await? {
            match event {
                FeedEvent::Txn(write) => {
                    (expired_count, last_ms) = (expired_count + 1, write.commit_ts.physical_ms());
                    if last_ms < deadline_ms
                        || !matches!(write.mutations[..], [Mutation::Expire { .. }])
                    {
                        return Err(format!("{write:?} is no expiry after {deadline_ms}").into());
                    }
                }
                FeedEvent::Resolved(resolved_ts) => {
                    let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
                    if unix_ms >= deadline_ms {
                        max_lag_ms = max_lag_ms.max(unix_ms - resolved_ms);
                    }
                    resolved_ms = resolved_ts.physical_ms();
                }
                _ => {}
            }
        }
    }
    let duration_ms = last_ms - deadline_ms;
    let rate = 1000 * key_count as u64 / duration_ms;
    println!("{key_count} expiries within {duration_ms} ms, {rate}/s, worst lag {max_lag_ms} ms");
    Ok(())
}
