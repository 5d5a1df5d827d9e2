# A fenced consumer kept reading its backlog

**Found by.** A model's independent test of the connectors.

**How it showed.** A Python consumer that was 10 s behind got batches for 24 s after its successor had started.

**Cause.** The Rust client queued the error behind up to 64 MiB of events, and sent no report while that buffer was full.

**Fix.** The buffer follows the rule of the consumer itself: it delivers nothing after a fence, or while no report of the last 5 s has
succeeded. Reports continue while it is full.

The first fix released the buffer after every error but `fenced`. A second independent test then read the backlog of a dropped feed
beside the consumer of its successor. Now the reports continue after any error, until the buffer is read.

**Test.** `test_consumer_of_a_dropped_feed_gets_none_of_its_backlog`, and
`test_fenced_consumer_gets_none_of_its_backlog`, with a buffer that is full and one that is not.
