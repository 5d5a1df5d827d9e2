# A watch was ended while its store had memory

**Found by** a model's independent review of the [bound on the memory of watches](watches-exceed-memory.md), from reading it.

**How it showed.** Release 0.3.0 ended a call at 64 MiB of unread changes. Now 40 MiB could end it, also for a prompt client whose changes waited for a long snapshot.

**Cause.** The call's backlog was compared with the free memory, which that backlog had already reduced. So the rule applied once half of the budget was in use.

**Fix.** The rule applies only while three quarters of the budget are in use, as the other rules for scarce memory do. The manual states each condition.

**Test.** `backlog_ends_a_call_only_if_the_budget_is_nearly_full` in `outbox.rs`.
