//! The three frames that open a peer connection: hello, answer and confirmation.
//!
//! The confirmation shows the acceptor that the dialer still wants the connection. Without it, a
//! process that resumes after a pause would adopt every abandoned attempt in its accept queue.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use torpor_proto::codec::DecodeError;
use torpor_proto::message::Lane;
use torpor_proto::version::{Version, VersionRange};
use torpor_proto::{ClusterId, NodeId};
use torpor_tls::Credentials;

use super::frame::{self, FrameError};
use super::stream::ByteStream;

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HANDSHAKE_BYTES: usize = 4 << 10;
/// Every release begins its refusal of a protocol version with this text.
pub const VERSION_REFUSAL_PREFIX: &str = "the dialer supports protocol versions";

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error("refused: {0}")]
    Refused(String),
    #[error("the acceptor serves in generation {0}, from which the dialer has been removed")]
    Fenced(u32),
    #[error(transparent)]
    Frame(#[from] FrameError),
}

/// A later protocol version may append fields to the handshake's messages.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    versions: VersionRange,
    cluster: ClusterId,
    pub from: NodeId,
    to: NodeId,
    pub lane: Lane,
    /// The highest connection generation that the dialer has seen on this link.
    pub generation: u64,
}

#[derive(Debug, Serialize, Deserialize)]
enum Answer {
    Accepted { version: Version, generation: u64 },
    Refused { reason: String },
    Fenced { placement_generation: u32 },
}

#[derive(Debug, Serialize, Deserialize)]
struct Confirmation {
    version: Version,
}

impl Hello {
    pub fn new(
        versions: VersionRange,
        cluster: ClusterId,
        from: NodeId,
        to: NodeId,
        lane: Lane,
        generation: u64,
    ) -> Self {
        Self { versions, cluster, from, to, lane, generation }
    }

    /// Returns the highest common version, or the reason why `node` refuses the connection. The active
    /// version decides what is sent, and both ends support it.
    fn negotiate_version(
        &self,
        versions: VersionRange,
        cluster: ClusterId,
        node: NodeId,
    ) -> Result<Version, String> {
        let Some(version) = versions.negotiate_version(self.versions) else {
            return Err(format!(
                "{VERSION_REFUSAL_PREFIX} {} to {}, and the acceptor {} to {}; upgrade one release at \
                 a time, and return to none after `torpor upgrade finalize`",
                self.versions.min, self.versions.max, versions.min, versions.max
            ));
        };
        if self.cluster != cluster {
            let dialer_cluster = self.cluster;
            return Err(format!(
                "the dialer belongs to cluster {dialer_cluster}, and the acceptor to {cluster}"
            ));
        }
        if self.to != node || self.from == node {
            return Err(format!("node {} dialed node {}, but reached {node}", self.from, self.to));
        }
        Ok(version)
    }
}

/// A connection that the peer has accepted, and that the dialer has not confirmed yet.
pub struct AcceptedDial {
    stream: ByteStream,
    version: Version,
    pub generation: u64,
}

impl AcceptedDial {
    pub async fn confirm(mut self) -> Result<ByteStream, HandshakeError> {
        write_message(&mut self.stream, &Confirmation { version: self.version }).await?;
        Ok(self.stream)
    }
}

pub async fn dial(
    address: &str,
    credentials: Option<&Credentials>,
    hello: Hello,
) -> Result<AcceptedDial, HandshakeError> {
    let mut stream = ByteStream::connect(address, credentials).await.map_err(FrameError::Io)?;
    write_message(&mut stream, &hello).await?;
    match read_message(&mut stream).await? {
        Answer::Accepted { version, generation } => {
            Ok(AcceptedDial { stream, version, generation })
        }
        Answer::Refused { reason } => Err(HandshakeError::Refused(reason)),
        Answer::Fenced { placement_generation } => {
            Err(HandshakeError::Fenced(placement_generation))
        }
    }
}

/// Runs the acceptor's side. Returns the hello, and the generation from `allocate_generation`.
///
/// A recovery gives a surviving member a new ID, so a removed node that dials it is refused. The
/// answer then carries the result of `find_fencing_generation` for the dialer.
pub async fn accept(
    stream: &mut ByteStream,
    versions: VersionRange,
    cluster: ClusterId,
    node: NodeId,
    allocate_generation: impl FnOnce(&Hello) -> u64,
    find_fencing_generation: impl FnOnce(NodeId) -> Option<u32>,
) -> Result<(Hello, u64), HandshakeError> {
    let hello: Hello = read_message(stream).await?;
    match hello.negotiate_version(versions, cluster, node) {
        Ok(version) => {
            let generation = allocate_generation(&hello);
            write_message(stream, &Answer::Accepted { version, generation }).await?;
            read_message::<Confirmation>(stream).await?;
            Ok((hello, generation))
        }
        Err(reason) => {
            let answer =
                match find_fencing_generation(hello.from).filter(|_| hello.cluster == cluster) {
                    Some(placement_generation) => Answer::Fenced { placement_generation },
                    None => Answer::Refused { reason: reason.clone() },
                };
            write_message(stream, &answer).await?;
            Err(HandshakeError::Refused(reason))
        }
    }
}

async fn write_message(
    stream: &mut ByteStream,
    message: &impl Serialize,
) -> Result<(), FrameError> {
    let mut bytes = Vec::new();
    frame::append_frame(&mut bytes, message, &[]);
    stream.source.write_all(&bytes).await?;
    Ok(stream.source.flush().await?)
}

async fn read_message<T: DeserializeOwned>(stream: &mut ByteStream) -> Result<T, FrameError> {
    loop {
        if let Some(payload) = frame::take_payload(&mut stream.buffer, MAX_HANDSHAKE_BYTES)? {
            return Ok(postcard::from_bytes(&payload).map_err(DecodeError::from)?);
        }
        stream.fill_buffer().await?;
    }
}

#[test]
fn schema_is_frozen() {
    torpor_schema::Schema::default()
        .add_type::<(Hello, Answer, Confirmation)>("handshake")
        .assert_snapshot("handshake");
}
