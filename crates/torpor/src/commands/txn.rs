//! `torpor txn`: one transaction from JSON on standard input.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Deserializer};
use torpor_api::v1;
use torpor_client::{
    CommitRequest, Condition, Error, Expected, Expiry, Increment, Key, Mutation, Timestamp,
};
use torpor_proto::limits::MAX_TXN_BYTES;

use crate::client_args::{ClientArgs, WriteArgs};
use crate::format::JsonObject;
use crate::output::{print_json, print_notice};
use crate::parse::read_bounded;

/// A JSON escape takes up to six bytes for one, and the rest is room for the syntax.
const MAX_INPUT_BYTES: usize = 8 * MAX_TXN_BYTES;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const MUTATION_SYNTAX: &str =
    r#"expected {"put": KEY, "value": VALUE} or {"delete": KEY} or {"add": KEY, "delta": N}"#;

#[derive(clap::Args)]
#[command(after_help = r#"Input:
  {"conditions": [{"key": "a", "value": "1"}], "mutations": [{"put": "a", "value": "2"}, {"delete": "b"}]}

A condition tests a key's "value" (null for absent) or its "commit_ts". The mutation
{"add": "c", "delta": -5, "min": 0} adds to a counter, with an optional "min" and "max". For binary data, use
"key_base64", "value_base64", "put_base64", "add_base64" and "delete_base64". The object can also have an "origin"
and a "partition_key", and a put a "ttl_ms". The output is always JSON."#)]
pub struct Args {
    #[command(flatten)]
    write: WriteArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    if std::io::stdin().is_terminal() {
        print_notice("reading a transaction as JSON from standard input; end it with Ctrl-D");
    }
    let input = read_bounded(std::io::stdin(), "the transaction's JSON", MAX_INPUT_BYTES)?;
    let request = parse_txn(&input)?;
    let outcome = args.write.commit(&args.client.connect().await?, request).await?;

    let response = v1::CommitResponse::try_from(outcome)?;
    let result = JsonObject::default().add("committed", response.committed);
    print_json(&match (response.failed_condition, response.failed_add) {
        (None, None) => result.add_timestamp("commit_ts", response.commit_ts),
        (None, Some(failed)) => {
            let actual = JsonObject::default().add("value", failed.actual_value.to_string());
            result.add_bytes("failed_add", Some(&failed.key[..])).add_object("actual", actual)
        }
        (Some(failed), _) => {
            let actual = JsonObject::default()
                .add_bytes("value", failed.actual_value.as_deref())
                .add_timestamp("commit_ts", failed.actual_commit_ts);
            result.add("failed_condition", failed.index).add_object("actual", actual)
        }
    })
    .with_context(|| match response.committed {
        true => format!("the transaction has committed at {}", response.commit_ts),
        false => "a condition or a bound has failed, and nothing was written".into(),
    })
}

fn parse_txn(input: &[u8]) -> Result<CommitRequest, Error> {
    let input = input.strip_prefix(BYTE_ORDER_MARK).unwrap_or(input);
    let txn: TxnJson = serde_json::from_slice(input).map_err(|error| {
        Error::InvalidArgument(format!("malformed transaction JSON on standard input: {error}"))
    })?;
    Ok(CommitRequest {
        conditions: convert_list("conditions", txn.conditions, ConditionJson::into_condition)?,
        mutations: convert_list("mutations", txn.mutations, MutationJson::into_mutation)?,
        origin: txn.origin.unwrap_or_default().into(),
        partition_key: txn.partition_key.map(Key::from),
        ..CommitRequest::default()
    })
}

fn convert_list<T, U>(
    name: &str,
    items: Option<Vec<T>>,
    convert: fn(T) -> Result<U, String>,
) -> Result<Vec<U>, Error> {
    let results = items.into_iter().flatten().enumerate().map(|(index, item)| {
        convert(item).map_err(|cause| Error::InvalidArgument(format!("{name}[{index}]: {cause}")))
    });
    results.collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with conditions and mutations")]
struct TxnJson {
    conditions: Option<Vec<ConditionJson>>,
    mutations: Option<Vec<MutationJson>>,
    origin: Option<String>,
    partition_key: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a condition object")]
struct ConditionJson {
    key: Option<String>,
    key_base64: Option<String>,
    /// `Some(None)` is an explicit null.
    #[serde(default, deserialize_with = "deserialize_present")]
    value: Option<Option<String>>,
    value_base64: Option<String>,
    commit_ts: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a mutation object")]
struct MutationJson {
    put: Option<String>,
    put_base64: Option<String>,
    delete: Option<String>,
    delete_base64: Option<String>,
    add: Option<String>,
    add_base64: Option<String>,
    ttl_ms: Option<u64>,
    delta: Option<i64>,
    min: Option<i64>,
    max: Option<i64>,
    value: Option<String>,
    value_base64: Option<String>,
}

fn deserialize_present<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<String>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

/// Returns the bytes of the field `name`, which is given as `text` or as `base64`.
fn decode_field(
    name: &str,
    text: Option<String>,
    base64: Option<String>,
) -> Result<Option<Key>, String> {
    match (text, base64) {
        (Some(_), Some(_)) => Err(format!("{name} and {name}_base64 are both given")),
        (text, None) => Ok(text.map(Key::from)),
        (None, Some(encoded)) => match BASE64.decode(encoded) {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(error) => Err(format!("{name}_base64 is not base64: {error}")),
        },
    }
}

impl ConditionJson {
    fn into_condition(self) -> Result<Condition, String> {
        let key = decode_field("key", self.key, self.key_base64)?.ok_or("key is missing")?;
        let is_null = self.value == Some(None);
        let value = decode_field("value", self.value.flatten(), self.value_base64)?;
        let expected = match (is_null, value, self.commit_ts) {
            (true, None, None) => Expected::Absent,
            (false, Some(value), None) => Expected::Value(value),
            (false, None, Some(text)) => Expected::CommitTs(Timestamp(
                text.parse()
                    .map_err(|_| format!("commit_ts {text:?} is not a decimal timestamp"))?,
            )),
            _ => return Err("expected exactly one of value (null for absent) and commit_ts".into()),
        };
        Ok(Condition { key, expected })
    }
}

impl MutationJson {
    fn into_mutation(self) -> Result<Mutation, String> {
        let put = decode_field("put", self.put, self.put_base64)?;
        let delete = decode_field("delete", self.delete, self.delete_base64)?;
        let add = decode_field("add", self.add, self.add_base64)?;
        let value = decode_field("value", self.value, self.value_base64)?;
        let expiry = self.ttl_ms.map(|ttl_ms| Expiry { ttl_ms, deadline_ms: 0 });
        match (put, delete, add, value, (self.delta, self.min, self.max)) {
            (Some(key), None, None, Some(value), (None, None, None)) => {
                Ok(Mutation::create_put(key, value, expiry))
            }
            (None, ..) if expiry.is_some() => Err("ttl_ms applies only to a put".into()),
            (None, Some(key), None, None, (None, None, None)) => Ok(Mutation::Delete { key }),
            (None, None, Some(key), None, (Some(delta), min, max)) => {
                Ok(Mutation::Add { key, increment: Increment { delta, min, max } })
            }
            _ => Err(MUTATION_SYNTAX.into()),
        }
    }
}
