# A timed-out DeletePrefix deleted a later write after a slow disk read

**Found by.** A model's independent test of the core.

**How it showed.** A read of a table file took 1.2 s at the leader. `DeletePrefix` timed out, a `Put` of an overwritten key was
acknowledged, and the old delete then removed it.

**Cause.** The leader checked the commit's reservation on arrival, and then prefetched its key. The reservation expired meanwhile.

**Fix.** The check is in the step that gives the commit its position among the region's writes, and so also precedes a resubmission. No
timing is assumed: either no write was ordered since the grant, or the commit is refused.

**An option that lost.** An ordinary read set needs a snapshot after the grant. That took [0.55 s more](delete-prefix-hangs-at-hot-key.md)
with distant zones, during which the key's writers wait.

**Test.** `commit_whose_prefetch_outlasts_its_reservation_deletes_nothing`.
