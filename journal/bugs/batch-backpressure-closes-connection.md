# Backpressure on a Batch stream closed its connection

**Found by.** A model's independent test of the gRPC server.

**Symptom.** After about 5,700 unread small messages, the server sent GOAWAY `too_many_data_frames`, and every call of the
connection failed.

**Cause.** h2 counts each unread frame as 256 bytes, against half of the connection window. That budget ended long before the
stream window.

**Fix.** The server uses h2 directly. A task copies a `Batch` stream's frames into one buffer at once, and the window opens
only as that buffer is read. The connection's window grows by the unread bytes, since four such streams used to stop all of
its other calls.

**Options.** hyper opens the window whenever a frame is read, and does not expose the budget.

- Reading eagerly through hyper removes the backpressure.
- A connection window of 64 stream windows covers one or two streams of the shortest operations (calculated), and leaves 40
  MiB for each connection outside the budget.

**Cost.** One more copy of each `Batch` message. A vanished client's connection ends after the documented 150 to 300 s,
instead of 80 s.

**Test.** `tests/processes/grpc/batch_backpressure_closes_connection.py`.
