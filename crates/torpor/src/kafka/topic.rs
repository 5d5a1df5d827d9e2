//! A topic, and what all of its clients share: the brokers' addresses and the handling of errors.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use rdkafka::config::FromClientConfigAndContext;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, ClientContext};

use super::config::{BOOTSTRAP_PROPERTY, KafkaConfig, describe_error};
use crate::output::print_notice;

pub const NOTICE_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Why an attempt to read or to write has ended.
pub enum Failure {
    /// New clients repeat the attempt. So no error needs a recovery of its own.
    Transient(String),
    Permanent(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Permanent(error)
    }
}

impl Failure {
    /// `describe_refusal` returns the message for an error that a repetition would get too.
    pub fn from_kafka(error: &KafkaError, describe_refusal: impl FnOnce() -> String) -> Self {
        match error.rdkafka_error_code().is_some_and(is_refusal) {
            true => Self::Permanent(anyhow!(describe_refusal())),
            false => Self::Transient(error.to_string()),
        }
    }

    /// Returns the error if it is permanent.
    pub async fn wait_for_retry(self) -> Result<()> {
        match self {
            Self::Transient(cause) => print_notice(format_args!("kafka: {cause}; retrying")),
            Self::Permanent(error) => return Err(error),
        }
        tokio::time::sleep(RETRY_DELAY).await;
        Ok(())
    }
}

fn is_refusal(code: RDKafkaErrorCode) -> bool {
    use RDKafkaErrorCode as Code;
    matches!(
        code,
        Code::MessageSizeTooLarge
            | Code::MessageBatchTooLarge
            | Code::InvalidMessageSize
            | Code::InvalidRecord
            | Code::InvalidTimestamp
            | Code::InvalidTopic
            | Code::InvalidTransactionTimeout
            | Code::PolicyViolation
            | Code::TopicAuthorizationFailed
            | Code::ClusterAuthorizationFailed
            | Code::TransactionalIdAuthorizationFailed
            | Code::UnsupportedCompressionType
            | Code::UnsupportedFeature
            | Code::UnsupportedForMessageFormat
            | Code::UnsupportedVersion
    )
}

/// Holds the latest error of a connection, and when one was last printed. Clones share it.
#[derive(Clone, Default)]
pub struct ConnectionErrors(Arc<Mutex<Option<(String, Instant)>>>);

impl ClientContext for ConnectionErrors {
    fn error(&self, error: KafkaError, reason: &str) {
        use RDKafkaErrorCode::{AllBrokersDown, GroupAuthorizationFailed, PartitionEOF};
        // The first follows the error that names the cause, and the others are no failures.
        if let Some(AllBrokersDown | GroupAuthorizationFailed | PartitionEOF) =
            error.rdkafka_error_code()
        {
            return;
        }
        let mut latest = self.0.lock().expect("no holder panics");
        let print_time = latest.take().map(|it| it.1).filter(|it| it.elapsed() < NOTICE_INTERVAL);
        if print_time.is_none() {
            print_notice(format_args!("kafka: {reason}"));
        }
        *latest = Some((reason.into(), print_time.unwrap_or_else(Instant::now)));
    }
}

impl ConsumerContext for ConnectionErrors {}

pub struct Topic {
    pub name: String,
    pub config: KafkaConfig,
    pub connection_errors: ConnectionErrors,
    /// The brokers of the URL can fail, so a new client also gets those of the latest metadata.
    broker_addresses: Mutex<BTreeSet<String>>,
}

impl Topic {
    /// Fails unless a broker describes the topic within `timeout`.
    pub async fn connect(
        name: String,
        config: KafkaConfig,
        timeout: Duration,
    ) -> Result<Arc<Self>> {
        let (connection_errors, broker_addresses) = Default::default();
        let topic = Arc::new(Self { name, config, connection_errors, broker_addresses });
        run_blocking(move || {
            // The producer's properties are validated before any request.
            drop(topic.config.build_producer_properties().create::<rdkafka::producer::BaseProducer>().map_err(describe_error)?);
            let consumer = topic.create_consumer()?;
            match topic.fetch_partition_count(&consumer, timeout) {
                Ok(_) => Ok(topic),
                Err(KafkaError::Global(code)) => {
                    bail!("cannot use the topic {}; create it, and allow reads and writes: {code}", topic.name)
                }
                Err(error) => {
                    // The consumer reports the errors of its connections only when it is polled.
                    while consumer.poll(Duration::ZERO).is_some() {}
                    let latest = topic.connection_errors.0.lock().expect("no holder panics").take();
                    let cause = latest.map_or(error.to_string(), |it| it.0);
                    bail!("no Kafka broker has answered in {timeout:.0?}; check the URL and --kafka-config: {cause}")
                }
            }
        })
        .await
    }

    pub fn create_consumer(&self) -> Result<BaseConsumer<ConnectionErrors>> {
        self.create_client(self.config.build_consumer_properties(), self.connection_errors.clone())
    }

    pub fn create_client<C: ClientContext, T: FromClientConfigAndContext<C>>(
        &self,
        mut properties: ClientConfig,
        context: C,
    ) -> Result<T> {
        let mut addresses = self.broker_addresses.lock().expect("no holder panics").clone();
        let configured_addresses = properties.get(BOOTSTRAP_PROPERTY).unwrap_or_default();
        addresses.extend(configured_addresses.split(',').map(String::from));
        properties.set(BOOTSTRAP_PROPERTY, Vec::from_iter(addresses).join(","));
        properties.create_with_context(context).map_err(describe_error)
    }

    /// Blocks for up to `timeout`. An error of the topic itself is [`KafkaError::Global`].
    pub fn fetch_partition_count(
        &self,
        consumer: &BaseConsumer<ConnectionErrors>,
        timeout: Duration,
    ) -> Result<u32, KafkaError> {
        let metadata = consumer.fetch_metadata(Some(&self.name), timeout)?;
        let addresses = metadata.brokers().iter().map(|broker| match broker.host() {
            host if host.contains(':') => format!("[{host}]:{}", broker.port()),
            host => format!("{host}:{}", broker.port()),
        });
        *self.broker_addresses.lock().expect("no holder panics") = addresses.collect();
        match metadata.topics().first().map(|it| (it.error(), it.partitions().len())) {
            Some((None, count @ 1..)) => Ok(count as u32),
            Some((Some(error), _)) => Err(KafkaError::Global(error.into())),
            _ => Err(KafkaError::Global(RDKafkaErrorCode::UnknownPartition)),
        }
    }
}

pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(function).await.expect("the function does not panic")
}

/// A client's destructor waits for its threads, and those can wait for a broker.
pub fn drop_in_background(client: impl Send + 'static) {
    std::thread::spawn(move || drop(client));
}
