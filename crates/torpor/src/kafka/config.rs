//! The address of a topic, and the properties of its clients.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rdkafka::ClientConfig;
use rdkafka::error::KafkaError;

pub const BOOTSTRAP_PROPERTY: &str = "bootstrap.servers";
/// The sink chooses its value. An empty one in the file turns the transactions off.
pub const TRANSACTIONAL_ID_PROPERTY: &str = "transactional.id";

const DEFAULT_PROPERTIES: [(&str, &str); 9] = [
    ("client.id", "torpor"),
    // A stalled transaction blocks the consumers, and its producer is replaced, after this long.
    ("transaction.timeout.ms", "15000"),
    ("linger.ms", "1"),
    ("compression.type", "lz4"),
    ("reconnect.backoff.max.ms", "1000"),
    // The broker decides whether a record is too large. JSON can make a value and its old value 12 MiB.
    ("message.max.bytes", "16777216"),
    // Well below a broker's default limit, so that it refuses only a batch of one large record.
    ("batch.size", "262144"),
    ("queue.buffering.max.kbytes", "65536"),
    // The bundled OpenSSL does not know the system's directory.
    ("ssl.ca.location", "probe"),
];

/// The sink's guarantees depend on these. Idempotence implies `acks=all`, and makes a broker ignore a late copy
/// of a batch.
const REQUIRED_PROPERTIES: [(&str, &str); 5] = [
    ("enable.idempotence", "true"),
    // The timeout of the transaction replaces these two.
    ("message.timeout.ms", "0"),
    ("retries", "2147483647"),
    ("delivery.report.only.error", "false"),
    ("allow.auto.create.topics", "false"),
];

/// The sink itself limits its queue, and stops at a refusal.
const PRODUCER_PROPERTIES: [(&str, &str); 3] = [
    ("queue.buffering.max.kbytes", "2147483647"),
    ("queue.buffering.max.messages", "2147483647"),
    ("enable.gapless.guarantee", "false"),
];

const CONSUMER_PROPERTIES: [(&str, &str); 8] = [
    // An assignment needs a group ID, but the consumer never joins that group.
    ("group.id", "torpor-sink"),
    ("enable.auto.commit", "false"),
    ("enable.partition.eof", "true"),
    ("auto.offset.reset", "earliest"),
    // The progress must cover the aborted records too, since a consumer can have read them.
    ("isolation.level", "read_uncommitted"),
    ("fetch.wait.max.ms", "10"),
    ("fetch.queue.backoff.ms", "10"),
    ("queued.min.messages", "10000"),
];

/// librdkafka applies two names of one property in an undefined order, so the first is replaced by the second.
const ALIASES: [(&str, &str); 5] = [
    ("compression.codec", "compression.type"),
    ("delivery.timeout.ms", "message.timeout.ms"),
    ("message.send.max.retries", "retries"),
    ("queue.buffering.max.ms", "linger.ms"),
    ("metadata.broker.list", "bootstrap.servers"),
];

pub struct KafkaConfig {
    properties: ClientConfig,
    pub max_batch_bytes: usize,
    pub max_queue_bytes: usize,
    max_queue_records: usize,
    /// Of a transaction, and of each other request.
    pub timeout: Duration,
    /// Without transactions no broker fences an old producer, so each record has its epoch instead.
    pub has_transactions: bool,
}

impl KafkaConfig {
    pub fn build_producer_properties(&self) -> ClientConfig {
        self.build_properties(&PRODUCER_PROPERTIES)
    }

    pub fn build_consumer_properties(&self) -> ClientConfig {
        let mut properties = self.build_properties(&CONSUMER_PROPERTIES);
        // The producer's limit can be below the size of a fetch.
        properties.remove("receive.message.max.bytes");
        properties
    }

    fn build_properties(&self, overrides: &[(&str, &str)]) -> ClientConfig {
        let mut properties = self.properties.clone();
        properties.extend(overrides.iter().map(|&(name, value)| (name.into(), value.into())));
        properties
    }

    /// Returns what an entry of `bytes` takes of the queue. The largest ones leave space for their checkpoint.
    pub fn count_queue_bytes(&self, bytes: usize) -> u32 {
        let min_bytes = self.max_queue_bytes / self.max_queue_records;
        bytes.max(min_bytes).min(self.get_max_transaction_bytes()) as u32
    }

    /// The rest of the queue fills while a transaction is in progress.
    pub fn get_max_transaction_bytes(&self) -> usize {
        self.max_queue_bytes / 4
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicUrl {
    /// `host:port`, separated by commas.
    pub brokers: String,
    pub topic: String,
}

impl FromStr for TopicUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_topic_character = |it: char| it.is_ascii_alphanumeric() || "._-".contains(it);
        match text.strip_prefix("kafka://").and_then(|rest| rest.split_once('/')) {
            Some((brokers, _)) if brokers.contains('@') => Err("put credentials in --kafka-config"),
            Some((brokers, topic))
                if !brokers.is_empty()
                    && !topic.is_empty()
                    && topic.chars().all(is_topic_character) =>
            {
                Ok(Self { brokers: brokers.into(), topic: topic.into() })
            }
            _ => Err("expected kafka://HOST:PORT[,HOST:PORT...]/TOPIC"),
        }
    }
}

/// `path` is a file with one `name=value` of librdkafka on each line.
pub fn build_config(url: &TopicUrl, path: Option<&Path>) -> Result<KafkaConfig> {
    let mut config = ClientConfig::new();
    for (name, value) in DEFAULT_PROPERTIES.into_iter().chain(REQUIRED_PROPERTIES) {
        config.set(name, value);
    }
    if let Some(path) = path {
        let text = std::fs::read_to_string(path).map_err(Into::into);
        text.and_then(|text| add_properties(&mut config, &text))
            .with_context(|| format!("cannot use --kafka-config {}", path.display()))?;
    }
    config.set(BOOTSTRAP_PROPERTY, &url.brokers);
    let has_transactions = config.get(TRANSACTIONAL_ID_PROPERTY).is_none();
    config.remove(TRANSACTIONAL_ID_PROPERTY);
    // librdkafka derives it from the timeout of a transaction.
    config.remove("socket.timeout.ms");
    let native_config = config.create_native_config().map_err(describe_error)?;
    let get_limit = |name| -> Result<usize> {
        // Zero stands for no limit.
        let limit: u32 = native_config.get(name)?.trim_end_matches('\0').parse()?;
        Ok(if limit == 0 { u32::MAX } else { limit } as usize)
    };
    Ok(KafkaConfig {
        properties: config,
        has_transactions,
        max_batch_bytes: get_limit("batch.size")?,
        max_queue_bytes: (get_limit("queue.buffering.max.kbytes")? << 10).min(u32::MAX as usize),
        max_queue_records: get_limit("queue.buffering.max.messages")?,
        timeout: Duration::from_millis(get_limit("transaction.timeout.ms")? as u64),
    })
}

pub fn describe_error(error: KafkaError) -> anyhow::Error {
    match error {
        // Its own message has the value, which can be a password.
        KafkaError::ClientConfig(_, reason, name, _) => anyhow!("Kafka property {name}: {reason}"),
        error => anyhow!("cannot create the Kafka client: {error}"),
    }
}

/// No error quotes a value, since that can be a password.
fn add_properties(config: &mut ClientConfig, text: &str) -> Result<()> {
    for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim))
    {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let Some((name, value)) = line.split_once('=') else {
            bail!("line {line_number} is not name=value");
        };
        let (name, value) = (name.trim(), value.trim());
        // The name of a topic's property can have this prefix.
        let base_name = name.strip_prefix("topic.").unwrap_or(name);
        let base_name = ALIASES.iter().find(|it| it.0 == base_name).map_or(base_name, |it| it.1);
        ensure!(
            (name != TRANSACTIONAL_ID_PROPERTY || value.is_empty())
                && REQUIRED_PROPERTIES.iter().all(|it| it.0 != base_name || it.1 == value),
            "line {line_number} changes {name}, on which the sink's guarantees depend"
        );
        let is_aliased = ALIASES.iter().any(|it| it.1 == base_name);
        config.set(if is_aliased { base_name } else { name }, value);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_needs_brokers_and_one_topic() {
        let expected = TopicUrl { brokers: "a:1,b:2".into(), topic: "t.1".into() };
        assert_eq!("kafka://a:1,b:2/t.1".parse(), Ok(expected));
        for text in ["a:1/t", "kafka://a:1", "kafka:///t", "kafka://a:1/t?x=1", "kafka://u:p@a:1/t"]
        {
            assert!(text.parse::<TopicUrl>().is_err(), "{text}");
        }
    }

    #[test]
    fn properties_can_have_comments_and_cannot_weaken_the_guarantees() {
        let mut config = ClientConfig::new();
        let text = "\u{feff}# SASL\r\n\r\nsasl.password = a=b#c\r\nenable.idempotence=true\r\n";
        add_properties(&mut config, text).unwrap();
        assert_eq!(config.get("sasl.password"), Some("a=b#c"));
        for text in [
            "enable.idempotence=false",
            "transactional.id=secret",
            "secret",
            "message.timeout.ms=2000",
            "delivery.timeout.ms=300000",
            "topic.delivery.timeout.ms=2000",
            "retries=3",
            "message.send.max.retries=3",
        ] {
            let message = add_properties(&mut config, text).unwrap_err().to_string();
            assert!(message.starts_with("line 1") && !message.contains("secret"), "{message}");
        }
    }
}
