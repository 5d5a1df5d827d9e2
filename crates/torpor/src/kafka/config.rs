//! The address of a topic, and the properties of its producer.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use rdkafka::ClientConfig;

const DEFAULT_PROPERTIES: [(&str, &str); 8] = [
    ("client.id", "torpor"),
    ("compression.type", "lz4"),
    // An outage of the brokers only delays the sink.
    ("message.timeout.ms", "0"),
    ("reconnect.backoff.max.ms", "1000"),
    // The broker decides whether a record is too large. JSON can make a value and its old value 12 MiB.
    ("message.max.bytes", "16777216"),
    // Well below a broker's default limit, so that it refuses only a batch of one large record.
    ("batch.size", "262144"),
    ("queue.buffering.max.kbytes", "65536"),
    // The bundled OpenSSL does not know the system's directory.
    ("ssl.ca.location", "probe"),
];

/// The sink's guarantees depend on these. Idempotence implies `acks=all`, and keeps the order of resent batches.
const REQUIRED_PROPERTIES: [(&str, &str); 4] = [
    ("enable.idempotence", "true"),
    // After a refused record, no later one of its partition is written.
    ("enable.gapless.guarantee", "true"),
    ("delivery.report.only.error", "false"),
    ("allow.auto.create.topics", "false"),
];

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
pub fn build_producer_config(url: &TopicUrl, path: Option<&Path>) -> Result<ClientConfig> {
    let mut config = ClientConfig::new();
    for (name, value) in DEFAULT_PROPERTIES.into_iter().chain(REQUIRED_PROPERTIES) {
        config.set(name, value);
    }
    if let Some(path) = path {
        let text = std::fs::read_to_string(path).map_err(Into::into);
        text.and_then(|text| add_properties(&mut config, &text))
            .with_context(|| format!("cannot use --kafka-config {}", path.display()))?;
    }
    config.remove("metadata.broker.list").set("bootstrap.servers", &url.brokers);
    Ok(config)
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
        ensure!(
            name != "transactional.id"
                && REQUIRED_PROPERTIES.iter().all(|it| it.0 != name || it.1 == value),
            "line {line_number} changes {name}, on which the sink's guarantees depend"
        );
        // The order of two aliases is undefined, so the default of one must not remain.
        match name {
            "compression.codec" => config.set("compression.type", value),
            "delivery.timeout.ms" => config.set("message.timeout.ms", value),
            _ => config.set(name, value),
        };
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
        for text in ["enable.idempotence=false", "transactional.id=secret", "secret"] {
            let message = add_properties(&mut config, text).unwrap_err().to_string();
            assert!(message.starts_with("line 1") && !message.contains("secret"), "{message}");
        }
    }
}
