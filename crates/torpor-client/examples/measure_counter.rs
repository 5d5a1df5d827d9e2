//! Measures the rate of atomic adds to one key, and checks their sum.
//!
//! Usage: `measure_counter ENDPOINT CONCURRENCY [RANGE_COUNT]`. With `RANGE_COUNT`, each transaction also
//! writes a row in one of that many ranges of `torpor cluster up --regions RANGE_COUNT`.

use std::error::Error;
use std::time::{Duration, Instant};

use torpor_client::{AddOutcome, Client, ClientConfig, ErrorCode, Key, Mutation};

const DURATION: Duration = Duration::from_secs(8);

/// Returns the latency of each commit, and the number of refusals.
async fn run_caller(
    client: Client,
    counter_key: Key,
    caller_index: u64,
    range_count: Option<u64>,
) -> Result<(Vec<Duration>, u64), torpor_client::Error> {
    let (end_time, mut latencies, mut refusal_count) = (Instant::now() + DURATION, Vec::new(), 0);
    while let start_time = Instant::now()
        && start_time < end_time
    {
        let mut mutations = vec![Mutation::Add { key: counter_key.clone(), increment: 1.into() }];
        mutations.extend(range_count.map(|range_count| {
            let range_index = (caller_index * 7919 + latencies.len() as u64) % range_count;
            let key = format!("bench/{range_index:010}/counted/{caller_index}").into();
            Mutation::Put { key, value: vec![0; 100].into() }
        }));
        match client.write(mutations).await {
            Ok(_) => latencies.push(start_time.elapsed()),
            Err(error) if error.get_code() == ErrorCode::Overloaded => {
                refusal_count += 1;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            Err(error) => return Err(error),
        }
    }
    Ok((latencies, refusal_count))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [endpoint, concurrency, rest @ ..] = &arguments[..] else {
        return Err("usage: measure_counter ENDPOINT CONCURRENCY [RANGE_COUNT]".into());
    };
    let range_count = rest.first().map(|count| count.parse()).transpose()?;
    let client = Client::connect(ClientConfig::new([endpoint])).await?;
    let counter_key = Key::from(format!("counter/{}", client.get_timestamp().await?));
    let (start_time, mut latencies, mut refusal_count) = (Instant::now(), Vec::new(), 0);
    let start_caller =
        |index| tokio::spawn(run_caller(client.clone(), counter_key.clone(), index, range_count));
    for caller in Vec::from_iter((0..concurrency.parse()?).map(start_caller)) {
        let result = caller.await??;
        latencies.extend(result.0);
        refusal_count += result.1;
    }
    let (commit_count, elapsed) = (latencies.len(), start_time.elapsed());
    latencies.sort_unstable();
    println!(
        "{:.0} commits/s, p50 {:?}, p99 {:?}, {refusal_count} refused",
        commit_count as f64 / elapsed.as_secs_f64(),
        latencies[commit_count / 2],
        latencies[commit_count * 99 / 100]
    );
    match client.add(counter_key, 0).await? {
        AddOutcome::Committed { value, .. } if value == commit_count as i64 => Ok(()),
        outcome => {
            Err(format!("{commit_count} adds have committed, but the sum is {outcome:?}").into())
        }
    }
}
