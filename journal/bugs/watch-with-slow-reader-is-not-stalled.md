# A watch with a slow reader delivered old changes as current

**Found by** a model's independent test of the clients.

**Symptom.** With 15 puts in 3 s and a Python reader that took 1 s for each event, 11 changes arrived 3 to 11 s late, without `stalled`.

**Cause.** The [probe's answer](watch-behind-slow-link-is-not-stalled.md) counted when the client's task received it. It missed the queue of 16 responses, and Python's queue of 1,024 events.

**Fix.** Each queued response has a deadline, 3 s after the latest prompt answer before it. Before a row or a change beyond its deadline, the stream itself gives every current view `stalled` (`watch_queue.rs`).
It gives `synced` once the queue is empty and the latest answer is recent, but not between the parts of a transaction. Python takes one event at a time from that stream.

**A regression.** The first fix gave all views `synced` at once. In a model's independent test with 5,000 prefixes and 1 ms for each line, the next change waited behind those events and marked every view again, so changes stayed 14 s late.
Now one view at a time gets it, and only while the queue is empty. `torpor watch` takes 64 lines at a time instead of 1,024.

**A second regression.** With 20 changes a second, the same test's changes stayed 15 to 19 s late. The marks filled the queue, so the probe was late, and its monitor still gave all views `synced` at once.
Now only the reader's end of the queue keeps views. The monitor says that a response is late, and adds no event. A marked view gets no further `stalled`, also from the store, and the store's `synced` for it waits for an empty queue too.
So a backlog costs one mark for each view, but [a reader that never idles](#a-busy-reader-got-no-synced) kept it. The `synced` of a snapshot never waits. That test's changes were then at most 0.3 s late.

A grid had 1 to 20,000 prefixes, 0.3 to 50 ms for each event, and 1 to 100 changes a second, for 120 s. All 10 cases ended current and at most 0.3 s late, in Python and with `torpor watch`, also with a store paused for 6 s.
Without the pause no run had more marks than prefixes. Python's latest unmarked change arrived 3.2 s after its commit: the deadline counts from a probe's answer, which can itself have waited.

**The option that lost.** If the answer counted only when the reader reached it, a reader that is slow or idle would get a `stalled` and a `synced` for each prefix at each probe, without any change. Those events would keep it late.

**Cost.** Two map lookups for each change, and a second entry for each prefix. Neither was measured. `torpor watch` does not notice the delay of up to 64 lines that it has taken, or of those in its pipe.

**Tests.** `watches/watch_with_slow_reader_is_stalled`, and the unit tests of `watch_queue.rs`.

## Open

The watch takes the pipe behind `torpor watch` for its reader, and so fills it with `synced` lines. If the real reader then needs over 2 s for the lines of one `read`, the command's write blocks, and the views are marked again.
With 700 prefixes, 40 ms for each line and one change a second, changes were still 50 s late after 200 s. Before the first fix, that case recovered, but 1,000 prefixes with 18 ms and 20 changes a second did not, and do now.
Three cases with 12 to 25 ms recovered, and Python recovered in all four. Changes that wait in the pipe have no mark, as before. `watches/piped_watch_is_marked_again` shows the repeated marks.

| Option, not built | Why not |
| --- | --- |
| The command waits for an empty pipe | It would print nothing more for a script that reads at the end, and would not see a second pipe or a socket |
| Fewer `synced` a second after each new mark | A fast reader that pauses regularly would lose its current views |

## The deadline counted from the answer

**Found by** the grid above, in which a change arrived 3.2 s after its commit without a mark.

**Cause.** An answer is prompt if it arrives within 2 s of its probe, and the changes behind it are late 3 s after its arrival. The store can have sent both as the probe arrived. So a view that should be marked after 3 s
can count as current for almost 5 s. That bound is from the code, and no run on processes has come near it.

**Fix.** The deadline counts from the probe's sending. With one probe at a time, a round trip above 1.5 s would then mark the views at each probe. So a probe leaves every second, answered or not, and its ID is its send time.
The grid above was not run again.

**Test.** `change_behind_a_delayed_answer_is_marked_after_3_s` in `watch_queue.rs`.

## A busy reader got no `synced`

**Found by** a model's independent test of the fix for the second regression. It is a regression of that fix.

**Symptom.** A Python watch had 20 prefixes, its reader took 50 ms for each event, and the writer kept at most 15 changes unread. Two stores paused for 6 s. 30 s after they resumed, 17 to 19 views were still `stalled`,
including idle ones, while every change was at most 0.7 s late. That happened in both runs, in one of two with two prefixes, and in neither of two before that fix. A reader that idles got its `synced`.

**Cause.** `record_event` withholds the store's `synced` for a marked view, and `poll_event` unmarks a view only while the queue is empty. Such a reader's queue never is.

**Fix.** One view is also unmarked after each event that has at least 1.5 s left. The added events use up that slack before they can make a change late, and then stop.

**Test.** `busy_reader_gets_synced_after_a_stall_of_its_store` in `watch_queue.rs`.

## Removed prefixes

In the same independent test, 55 changes arrived over 4.5 s late without a mark. All were on prefixes that were being removed and added again, so they were probably in flight at the removal. That was not traced.

The fix for the second regression left no unit test that an in-flight `synced` of a removed prefix gets no later mark. `in_flight_synced_of_a_removed_prefix_gets_no_later_mark` now checks the reader's part.
No unit test checks that the task's `build_batch` reports that removal again, since it needs a client.
