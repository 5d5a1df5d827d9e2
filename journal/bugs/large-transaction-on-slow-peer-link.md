# A large transaction across regions times out on a slow link between stores (open)

**Found by** a model's work on [slow links](rust-scan-slow-link-livelock.md).

**How it shows.** Where the stores share 4 Mbit/s, a commit of 2 MB in six regions ends with `outcome_unknown`, also with a timeout of 120 s.

**Cause.** A store extends no try that holds locks or goes through a proxy. Each new copy then waits behind the abandoned one.

**Not fixed.** Extending those tries was tried there and withdrawn, since the locks hold resolved timestamps back. A fix must transfer the values before it takes any lock, which is another commit protocol.

**Test.** `tests/processes/limits/large_transaction_on_slow_peer_link.py`, an expected failure. It does not cover requests through a proxy.
