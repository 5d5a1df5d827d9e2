# Bulk commands failed on a client link of 8 Mbit/s

**Found by** a model's independent test of the clients. 0.1.0 has it too.

**How it showed.** `export` of 16 MB ended with `unavailable`, and `import` with `outcome_unknown`, at every run.

**Cause.** These commands keep several megabytes in flight, so their own requests waited behind each other for longer than `--timeout`.

**Fix.** For a client's bulk command, the timeout counts from the latest [slow transfer](rust-scan-slow-link-livelock.md) on the request's connection, and a write's first try
outlasts such a transfer. Only eight tries of a request do so: the resends to an unavailable region keep the link busy too, and must still end.

| One run each, at 8 Mbit/s | Now |
| --- | --- |
| `import` | 19 s |
| `export` | 30 s |
| `delete --prefix` | 30 s |

**Cost.** The first reads are still sent twice, since only one store's link may be slow. On a slow link, an outage takes longer than `--timeout` to end the command.

**Tests.** `bulk_calls_outlast_their_timeout_while_they_transfer` and `bulk_commit_to_hung_stores_fails_although_each_try_is_a_slow_transfer`.
