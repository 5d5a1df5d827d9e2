# An abort overtook its lock in the admission queue

**Found by** the simulator's seeds 96000579 and 96002468, at 70d16637.

**How it showed.** More than 3 s after an overload of wide transactions, a small one across regions still took 350 to 400 ms. The queues of the contended
keys drained with pauses of 170 to 480 ms.

**Cause.** An attempt that is refused in one region releases its locks in the others. That release needs no admission, so it passed the request for the lock,
which waited for its window. The lock was then appended, and held its keys until its leader's first query.

**Fix.** A worker marks a queued request for a lock when its attempt is aborted, and refuses it in its turn.

**Cost.** One entry in a hash table for each lock that waits for admission.

**Test.** `lock_whose_abort_overtakes_it_in_the_admission_queue_is_not_appended`. A seed replays only at its own commit, so the link is read from the traces.
