# A pull skipped a key that was overwritten at its cursor

Fixed, unless the source runs release 0.3.0.

**Found by** a model's independent test of the [pruning pull](catch-up-deletes-last-copy.md), by reading. A test of the engines then showed it for that pull and for a replacement.
A later test showed it on processes with sources of 0.3.0, in 3 of 8 interrupted replacements, and in none of 7 with the fix.

**Symptom.** A retained copy loses a key that was never deleted. The key has been overwritten after the copy's `complete_ts`, so any later catch-up brings it back. But a recovery
from that copy would lack the key, instead of having its old value.

**Cause.** A chunk's cursor named the next *version*, also if no version of that key had been sent. If the key was overwritten, and the GC safe point passed that commit before the
next chunk, the old version was hidden and the new one preceded the cursor. So the pull had neither, and the receiver took the key for deleted. That needs a pull that outlasts the retention.

**Fix.** The cursor before a key's first version is the start of its row, as it already was after a long run of skipped versions. That key is now read like any later one. No encoding changes,
and a source of 0.3.0 accepts such a cursor.

| Option | Why not |
| --- | --- |
| The receiver removes nothing up to the first key of a chunk whose point has risen | A replacement would keep a deleted row |
| The receiver moves the cursor | It would cover a source of 0.3.0 too, but needs a new operation of the engine. There was no time to test that |

**Cost.** A chunk can seek past the key's versions above the offer once more.

**Test.** `key_that_is_overwritten_at_the_cursor_keeps_a_value`. Without the fix the key is absent in all four cases: both pulls, from both engines.
