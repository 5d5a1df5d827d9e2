# Python feeds restarted one transfer for ever on a slow link

**Found by.** A model's independent test of the clients.

**How it showed.** At 2 Mbit/s, the billing example never passed its first page, nor a Python feed a transaction of 4 MB. Each call
ended with a ping timeout.

**Cause.** The answer to the client's PING waited behind the response in the store's send buffer, and behind frames of 256 KiB.

**Fix.** A gRPC socket holds at most 32 KiB of unsent bytes (`TCP_NOTSENT_LOWAT`), and a frame has at most as many. The transfers
now take 10 s and 17 s, which is the link's speed.

**Another option.** A longer ping timeout would delay the failover from a hung store beyond 3 s.

**Test.** `tests/processes/limits/python_feed_slow_link_livelock.py`.
