# A consumer with a future `request_ts` fenced its successor

**Found by.** A model's independent test of the clients.

**How it showed.** A named `Feed` call whose `request_ts` was 100 ms in the future was accepted. A consumer that started next got
`fenced`, in 20 of 20 tries.

**Cause.** Only the placement leader checked the session, against its timestamp bound, which is ahead of the present.

**Fix.** The router compares it with a fresh timestamp, as it did for a create, a seek, a drop and `DeletePrefix`. No other call has a
`request_ts`. A resumed session must equal the current one, so it needs no check.

**Test.** `tests/processes/clients/future_session_fences_successor.py`.
