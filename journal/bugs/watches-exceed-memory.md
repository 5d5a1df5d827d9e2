# Watches took three times `--memory`, and blocked `Batch` messages

**Found by** a model's independent test of roles and limits, as four bugs. The figures are the store's peak with `--memory 512MiB`, one run each after the fix.

| Trigger | Before | After | Cause |
| --- | --- | --- | --- |
| One put of 1 MiB for 1,500 watches | 1,580 MiB | 139 MiB, all delivered | Each call encoded its own copy, and the check asked for 0 bytes |
| 200 calls that leave 16 MB of rows unread | 864 to 1,916 MiB | 187 MiB | Each started eight pages without a check |
| 1,200 small calls on each connection | Over 700 MiB | 178 MiB | Each call had the 128 KiB that are guaranteed to a connection |
| A `Batch` message beside used-up watches | No answer in 20 s | Committed at once | It waited for the watches' budget, without a timeout |

**Changes** are encoded and charged once for each prefix. A call copies 16 KiB at a time, and has two such chunks in flight: h2 would take 400 KiB from each call whose
client has a large window. A call is ended if it keeps more changes waiting for over a second than the budget has free. A reserve of 16 MiB covers the time in which
paused `Feed` calls have used up the budget.

| Option | Why not |
| --- | --- |
| Each call waits for memory before it encodes | Paused clients would delay the others' changes without a `stalled` |
| Each call is refused if its copy does not fit | Plain use would end most calls, whose new snapshots hold the same value |
| Slices of the shared bytes, instead of chunks | A slice in h2 keeps its megabyte after the call has been ended |
| The first call that encodes a change pays for it | A fast reader would be refused for what a slow one keeps |

**Snapshots** reserve 3 MiB for each page, from their connection's account. Without that much, a page has 16 rows and is kept only if it fits, so small prefixes pass whatever
the others hold. A page that does not fit waits for a reservation, for up to 30 s while its client reads.

**Watches** keep their limits: a call gets half of the free ones. Only the guarantee is now that of the connection. With an ordinary account for each connection, one client could have
had only half of the documented number. `Batch` messages got a budget of their own.

**Tests.** `watches/watches_stay_within_memory`, `watches/calls_share_the_limit_on_watches`, and the unit tests of `outbox.rs`.
