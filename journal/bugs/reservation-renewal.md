# A repeated reservation held a key without limit

**Found by** a model's independent test of the limits.

**Symptom.** A put behind a client that reserved one key every 0.2 s got `outcome_unknown` after 9 s, and committed
after 24 s.

**Cause.** Each reservation began another 0.5 s, and parked requests never expired. Expiry ran once a round, so a single
reservation lasted up to 0.6 s.

**Fix.** A repeated reservation inherits its expiry, which happens in the last round before it. Parked requests are
refused at their deadline. By reading, one key's waiters could also fill the worker's window for all keys; each holder may
now have four in any case (`waiters_of_one_key_do_not_refuse_the_first_waiters_of_another`). The keys of one holder have
[their own entry](hot-key-refuses-waiters-of-its-holder.md).

**Cost.** A reservation lasts 0.4 to 0.5 s instead of 0.5 to 0.6 s.

**Tests.** `repeated_reservation_ends_when_the_first_would` and
`parked_request_is_refused_at_its_deadline_and_never_runs_later`.
