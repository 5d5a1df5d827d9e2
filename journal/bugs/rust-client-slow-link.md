# The Rust client took a slow transfer for silence

**Found by** a model's independent test of the clients.

**Symptom.** A commit of 7 MiB at 50 Mbit/s ended in `outcome_unknown` after 10 s. The Python client needed 1.5 s.

**Cause.** Only whole messages counted as contact, and pings waited behind the large one. After 250 ms the router sent
further copies over the same link.

**Fix.** Received bytes, and a send buffer that regains room, count as contact. The kernel keeps at most 64 KiB unsent,
so that it cannot hide a transfer. A large request is resent only after its transfer time at 1.6 Mbit/s. That commit now
takes 1.5 s.

**Tests.** `tests/processes/limits/rust_client_slow_link.py`.
