# A placement recovery revived the predecessor of a feed that was created again

**Found by** a model's independent test of the [fix for missed seeks](placement-recovery-loses-ttls-and-seeks.md).

**Symptom.** A member was down during `feed drop billing` and `feed create billing --from EARLIER`, and was later the only survivor. The dropped feed
returned with its later checkpoint. The consumer got 0 of 3 transactions, and exited with 0.

**Cause.** The excerpt omitted a feed without a seek, and the recovery ignored an entry with another `created_ts`.

**Fix.** The excerpt lists every feed with its `created_ts`; the encoding is unchanged. The recovery removes a survivor's feed if the excerpt has that name
with a higher `created_ts`, which proves the drop. The new feed is lost like any other whose creation the survivor has missed, so its consumer gets an error
until the operator creates it again. A creation waits for the stores' copies as a seek does, except that of a bulk command's hold.

| Option | Why not |
| --- | --- |
| Remove a feed with any other `created_ts` | An outdated excerpt would remove a feed that exists. Merged excerpts with the same bound list both feeds |
| Remove every feed that the excerpt lacks | It needs the order of the two states, which equal bounds do not give. A revived feed without a successor skips no change |
| Restore the new feed from the excerpt | A definition can have 1,000 ranges, and the excerpt is copied every second |

**What remains.** The fix needs version 6. A creation by a 0.3.0 client, or one that no store confirmed within 2 s, is saved only with the next turn.

**Cost.** A creation takes a status request and one sync longer, at most 2 s.

**Not a bug.** `ConfirmSeek` is denied to a certificate with key prefixes. Only the admin and backup roles may create or seek a feed, and neither can have prefixes.

**Test.** `excerpt_removes_only_a_feed_that_was_dropped_and_created_again`.
