# Reads return to a recovered store later than 4 s

**Found by** the script `requests_leave_a_slow_store_and_reads_return`, which expects local reads 4 s after the repair.

**Cause.** The router's ramp took 4 s from the ping that detected the recovery, so a few reads still went elsewhere 4.05 s after the repair.

**Wrong guesses.** That the return of leadership refused these reads: the trace has no refusal. That the ramp of `record_latency` applied: a store
with 200 ms of delay is suspected too, and `record_contact` starts the ramp again.

**Fix.** The longest ramp takes 3.5 s. The script checks each of its three intervals again.
