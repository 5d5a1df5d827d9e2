//! Holds the unread bytes of a request stream in one buffer, and opens its window only as they are read.
//!
//! Left in h2, each frame would take about 256 bytes, and a window of small ones would close the
//! connection.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::{Buf, BytesMut};
use h2::{FlowControl, RecvStream};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::ClientConnection;
use super::window::StreamRegistration;

pub struct StreamBuffer {
    unread: Arc<Mutex<UnreadBytes>>,
    flow_control: FlowControl,
    _registration: StreamRegistration,
    _receiving_task: AbortOnDropHandle<()>,
}

struct UnreadBytes {
    client: Arc<ClientConnection>,
    bytes: BytesMut,
    end: Option<Result<(), Status>>,
    reader: Option<Waker>,
}

impl Drop for UnreadBytes {
    fn drop(&mut self) {
        self.client.window.remove_unread_bytes(self.bytes.len());
    }
}

async fn receive_frames(mut stream: RecvStream, unread: Arc<Mutex<UnreadBytes>>) {
    while unread.lock().end.is_none() {
        let frame = stream.data().await.transpose();
        let mut unread = unread.lock();
        match frame {
            Ok(Some(chunk)) => {
                unread.client.window.add_unread_bytes(chunk.len());
                unread.bytes.extend_from_slice(&chunk);
            }
            end => unread.end = Some(end.map(drop).map_err(Status::from)),
        }
        unread.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl StreamBuffer {
    pub fn new(mut stream: RecvStream, client: Arc<ClientConnection>) -> Self {
        let _registration = client.window.register_stream(stream.flow_control());
        let unread = UnreadBytes { client, bytes: BytesMut::new(), end: None, reader: None };
        let (unread, flow_control) = (Arc::new(Mutex::new(unread)), stream.flow_control().clone());
        let task = tokio::spawn(receive_frames(stream, unread.clone()));
        Self { unread, flow_control, _registration, _receiving_task: AbortOnDropHandle::new(task) }
    }

    /// Extends `output` to `length` bytes. Returns false if the stream ends before that.
    pub async fn read_bytes(
        &mut self,
        output: &mut Vec<u8>,
        length: usize,
    ) -> Result<bool, Status> {
        poll_fn(|context| {
            let mut unread = self.unread.lock();
            let byte_count = unread.bytes.len().min(length - output.len());
            if byte_count > 0 {
                output.extend_from_slice(&unread.bytes[..byte_count]);
                unread.bytes.advance(byte_count);
                unread.client.window.remove_unread_bytes(byte_count);
                self.flow_control.release_capacity(byte_count)?;
            }
            if output.len() == length {
                return Poll::Ready(Ok(true));
            }
            (unread.bytes, unread.reader) = (BytesMut::new(), Some(context.waker().clone()));
            unread.end.clone().map_or(Poll::Pending, |end| Poll::Ready(end.map(|()| false)))
        })
        .await
    }
}
