//! `torpor add`.

use anyhow::{Context, Result};
use torpor_client::{AddOutcome, CommitRequest, Increment, Key, Mutation};

use crate::client_args::{ClientArgs, WriteArgs};
use crate::format::{JsonObject, describe_commit_timestamp};
use crate::output::{print_json, print_line};
use crate::parse::create_bytes_parser;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Args {
    /// Its value is a signed 64-bit integer in decimal text, and counts as 0 if it is absent
    #[arg(value_parser = create_bytes_parser())]
    key: Key,
    delta: i64,
    /// Write nothing if the result is below this
    #[arg(long, value_name = "N")]
    min: Option<i64>,
    /// Write nothing if the result is above this
    #[arg(long, value_name = "N")]
    max: Option<i64>,
    #[command(flatten)]
    write: WriteArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let increment = Increment { delta: args.delta, min: args.min, max: args.max };
    let mutation = Mutation::Add { key: args.key.clone(), increment };
    mutation.validate()?;
    let client = args.client.connect().await?;
    let request = CommitRequest { mutations: vec![mutation], ..CommitRequest::default() };
    let outcome = args.write.commit(&client, request).await?;
    match AddOutcome::read_result(client.get_router(), args.key, outcome, client.get_timeout())
        .await?
    {
        AddOutcome::Committed { commit_ts, value } => match args.client.json {
            true => print_json(
                &JsonObject::default()
                    .add("committed", true)
                    .add_timestamp("commit_ts", commit_ts.0)
                    .add("value", value.to_string()),
            ),
            false => print_line(format_args!(
                "{value}, committed at {}",
                describe_commit_timestamp(commit_ts)
            )),
        }
        .with_context(|| format!("the add has committed at {commit_ts}")),
        AddOutcome::OutOfBounds { actual } if args.client.json => print_json(
            &JsonObject::default().add("committed", false).add("value", actual.to_string()),
        ),
        AddOutcome::OutOfBounds { actual } => print_line(format_args!(
            "not committed: the value is {actual}, so the result would be out of bounds"
        )),
    }
}
