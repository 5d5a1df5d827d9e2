//! `/readyz` names the cause of a wait, instead of advice that does not apply.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use torpor_proto::codec;

use crate::harness::{MEMBERS, SPARE, TestCluster};

/// Answers each peer handshake as a release without a common protocol version does.
async fn refuse_handshakes(listener: TcpListener) {
    const REFUSED_VARIANT: u32 = 1;
    let reason = "the dialer supports protocol versions 4 to 4, and the acceptor 3 to 3";
    let payload = codec::encode(&(REFUSED_VARIANT, reason));
    let header = [payload.len() as u32, crc32fast::hash(&payload)].map(u32::to_le_bytes);
    let frame = [header.concat(), payload].concat();
    loop {
        let (mut socket, frame) = (listener.accept().await.unwrap().0, frame.clone());
        tokio::spawn(async move {
            let _ = socket.write_all(&frame).await;
            let _ = socket.read_to_end(&mut Vec::new()).await;
        });
    }
}

#[tokio::test]
async fn replacement_reports_why_it_cannot_join() {
    for role in ["store", "placement"] {
        let mut cluster = TestCluster::new();
        let address = cluster.nodes[MEMBERS[0]].get_address();
        let spare = &mut cluster.nodes[SPARE];
        spare.role = role;
        spare.extra_arguments = vec![format!("--endpoints={address}"), "--replaces=1".into()];
        spare.start();
        spare.wait_for_readiness(&format!("cannot reach a Torpor node at {address}")).await;
        let response = spare.fetch_page("/readyz").await;
        assert!(!response.contains("torpor init"), "{response}");
    }
}

#[tokio::test]
async fn member_reports_a_protocol_mismatch_while_it_lasts() {
    let mut cluster = TestCluster::create().await;
    for node in &mut cluster.nodes[..SPARE] {
        node.kill().await;
    }
    let peer_port = cluster.nodes[MEMBERS[1]].base_port + 1;
    let member = &mut cluster.nodes[MEMBERS[0]];
    member.start();
    member.wait_for_readiness("recover --placement").await;
    let listener = TcpListener::bind(("127.0.0.1", peer_port)).await.unwrap();
    let peer = tokio::spawn(refuse_handshakes(listener));
    member.wait_for_readiness("protocol versions").await;
    let response = member.fetch_page("/readyz").await;
    assert!(!response.contains("recover --placement"), "{response}");
    peer.abort();
    member.wait_for_readiness("recover --placement").await;
}
