# A committed write ended with `unavailable`

**Found by.** A model's independent test of the clients, by reading the code.

**How it showed.** Unread responses of reads had used up a connection's receive window, and the store lacked memory. After 10 s, a
`Put`, a `Delete` and a `Commit` of that connection ended without their responses, although each had committed. The status was
`unavailable` with the store's trailer, which the Python client takes for a write without effect. Its first attempt lasts only 5 s, so
it would take a later attempt and failing resends to show there. That was not reproduced.

**Cause.** Every response waited for the window, and the store ended each waiting call of a connection that held memory.

**Fix.** The small response of a unary write is queued without a window, so its call is never ended. Ending it freed nothing.
The limit on streams bounds these responses. A large one reports a failed condition, so nothing was written.

**Other options.** `outcome_unknown` would be true, but discards a known result. A `Batch` stream still ends with `unavailable`: that
status is no operation's result, and its unanswered writes may have committed.

**Test.** `tests/processes/limits/unread_write_response_is_kept.py`.
