# A resumed session did not hold an earlier start

**Found by.** A model's reading of the code.

**How it showed.** A consumer that reconnected with its session and a checkpoint behind the stored one, as after
`auto_ack`, was accepted, and its history was collected while it read.

**Cause.** `plan_attachment` took every request with the current session for a copy.

**Fix.** It now lowers the hold as for a new consumer, or fails with `too_old`.

**Not changed.** With `auto_ack` and only its session, a consumer resumes after what the store has sent, which includes
what was lost in buffers. That is the documented meaning of `auto_ack`, and the manual's reconnect passes the last
checkpoint, which is now held.

**Test.** `resumed_session_holds_an_earlier_start_or_is_refused`.
