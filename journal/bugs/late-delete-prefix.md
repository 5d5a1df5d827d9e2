# A canceled DeletePrefix deleted newer keys

**Found by.** A model's independent test of the bulk commands.

**How it showed.** The serving store was cut off for 4 s. The client canceled, repeated the call elsewhere and imported
50,000 keys. When the partition ended, up to 40,000 of them were deleted.

**Cause.** Each page was a fresh scan, and each batch an unconditional delete. Nothing tied the work to the time of the
call.

**Fix.** A deletion has a start timestamp, and each batch fails if one of its keys has changed since it was examined.
What happens to a key that was written after the start depends on whether the caller is known to be there:

- A key that did not exist at the start, or was deleted in between, always remains.
- In the command and the Rust client, the caller itself runs the deletion. An overwritten key exists throughout, so it
  is deleted, under a reservation, once its history shows no delete.
- A store does the same once its gRPC caller has [answered a PING](delete-prefix-never-succeeds.md). The start is the new field `request_ts`, or
  else the [store's own date](late-calls-without-request-ts.md).

**Other options.** Scanning at the start timestamp needs history for the whole call, and does not stop a delayed batch.
Silently keeping overwritten keys would break the promise about keys that exist throughout. The first version halved a
failed batch and walked each changed key's history with gets at every level. Beside eight writers of two keys, its test
was the last of 39 to finish, because the history grew during each walk. A changed key now leaves the batch at once, and
a feed reads a history of over 16 versions.

**Cost.** In three alternating runs on four shared cores, deleting 600,000 rows took 5.6 to 6.2 s instead of 4.9 to 5.3
s. With a condition for each key it took 9.5 to 11.0 s, so the first try has one range as its read set.

**Two regressions,** from a model's independent test of the fix. Beside 300 overwrites a second, 100,000 keys took 21 s instead of
0.6 s, because a failed batch was read again with single gets. It is now scanned again, and halved. The other is that a store
kept every overwritten key, and ended with `conflict`. It has [its own entry](delete-prefix-never-succeeds.md).

**Test.** `delete_prefix_call_keeps_what_is_created_after_its_request_ts`,
`suspended_prefix_delete_keeps_recreated_keys_and_deletes_overwritten_ones` and
`prefix_delete_completes_beside_writers_of_its_keys`.
