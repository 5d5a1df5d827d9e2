# A watch was ended while its store had memory

**Found by** a model's independent review of the [bound on the memory of watches](watches-exceed-memory.md), from reading it.

**How it showed.** Release 0.3.0 ended a call at 64 MiB of unread changes. Now 40 MiB could end it, also for a prompt client whose changes waited for a long snapshot.

**Cause.** The call's backlog was compared with the free memory, which that backlog had already reduced. So the rule applied once half of the budget was in use.

**Fix.** The rule applies only while three quarters of the budget are in use, as the other rules for scarce memory do. The manual states each condition.

**Test.** `backlog_ends_a_call_only_if_the_budget_is_nearly_full` in `outbox.rs`.

## Open

The promise is `overloaded` at 64 MiB, and the manual had described the earlier ends as ordinary behavior. While memory is scarce, a call ends when a change does not fit, or when the changes
that wait for a snapshot, or those of a client that is a second behind, exceed both 16 KiB and the free memory. A call that is unread for 10 s gets `unavailable`.

Calls with different prefixes cannot each keep 64 MiB within `--memory`. Reading their changes again from the history would keep both promises, and was not built.
The expected failure `watches/paused_watch_is_ended_early` has five paused calls of 25 MiB. One such call gets all its changes.
