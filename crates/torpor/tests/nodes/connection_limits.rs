//! More idle connections than a node has file descriptors.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::harness::{STORES, TestCluster, run_command, wait_until};

const DESCRIPTOR_LIMIT: usize = 320;
/// The client's preface, and an empty SETTINGS frame.
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

#[tokio::test]
async fn idle_connections_are_refused_before_the_store_lacks_descriptors() {
    torpor_local::raise_open_file_limit();
    let mut cluster = TestCluster::create().await;
    let store = &mut cluster.nodes[STORES[0]];
    store.kill().await;
    store.descriptor_limit = Some(DESCRIPTOR_LIMIT);
    store.start();
    store.wait_until_serving().await;
    let (client, store) = (cluster.connect_client().await, &cluster.nodes[STORES[0]]);

    let mut sockets = Vec::new();
    for port in (store.base_port..store.base_port + 3).cycle().take(3 * DESCRIPTOR_LIMIT) {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        if port == store.base_port {
            // The write fails if the store has already closed the connection.
            let _ = socket.write_all(HTTP2_PREFACE).await;
        }
        sockets.push(socket);
    }
    // These take several checkpoints, each of which opens files.
    for index in 0..20 {
        client.put(format!("key-{index}"), vec![0; 100_000]).await.unwrap();
    }
    let endpoint_flag = format!("--endpoints={}", store.get_address());
    wait_until("a new client is told the limit", async || {
        let result = run_command(&["status", "--timeout=1s", &endpoint_flag]).await;
        result.is_err_and(|message| {
            message.contains("[overloaded]")
                && message.contains("client connections; close idle clients")
        })
    })
    .await;

    drop(sockets);
    store.wait_until_serving().await;
    wait_until("a new client is served", async || {
        run_command(&["get", "key-19", &endpoint_flag]).await.is_ok()
    })
    .await;
    assert!(store.fetch_metric("torpor_connections_refused_total").await > 0.0);
    assert!(!store.read_log().contains("Too many open files"));
}
