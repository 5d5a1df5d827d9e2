//! Moves money between two accounts exactly once, and watches the change arrive in the feed.
//!
//! ```text
//! torpor cluster up --detach
//! cargo run --release -p torpor-client --example transfer -- 127.0.0.1:7400
//! ```

use std::error::Error;

use futures::TryStreamExt;
use torpor_client::{Client, ClientConfig, FeedEvent, FeedOptions, KeyRange, Transaction};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main]
async fn main() -> Result<()> {
    let client = Client::connect(ClientConfig::new(std::env::args().skip(1))).await?;
    let ranges = vec![KeyRange::from_prefix(b"example/account/")];
    let mut feed = client.subscribe(FeedOptions { ranges, ..FeedOptions::default() }).await?;

    // The second try finds the invoice's key, so it changes nothing.
    let invoice = format!("example/invoice/{}", client.get_timestamp().await?);
    for _ in 0..2 {
        let (is_new, _) = client.transact(async |txn| pay_invoice(txn, &invoice, 25).await).await?;
        println!("{invoice}: {}", if is_new { "paid" } else { "already paid" });
    }

    let end_ts = client.get_timestamp().await?;
    while let Some(event) = feed.try_next().await? {
        match event {
            FeedEvent::Txn(write) => println!("at {}: {:?}", write.commit_ts, write.mutations),
            FeedEvent::Resolved(resolved_ts) if resolved_ts >= end_ts => break,
            _ => {}
        }
    }
    Ok(())
}

/// Returns false if `invoice` has been paid before.
async fn pay_invoice(txn: &mut Transaction, invoice: &str, amount: i64) -> Result<bool> {
    if txn.get(invoice.to_owned().into()).await?.is_some() {
        return Ok(false);
    }
    txn.put(invoice.to_owned(), "paid");
    add_to_balance(txn, "example/account/shipper", -amount).await?;
    add_to_balance(txn, "example/account/carrier", amount).await?;
    Ok(true)
}

async fn add_to_balance(txn: &mut Transaction, account: &'static str, amount: i64) -> Result<()> {
    let balance: i64 = match txn.get(account.into()).await? {
        Some(value) => std::str::from_utf8(&value)?.parse()?,
        None => 0,
    };
    txn.put(account, (balance + amount).to_string());
    Ok(())
}
