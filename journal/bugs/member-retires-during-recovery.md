# A recovery failed if a member retired while it ran

**Found by** the process tests `restored_reports_no_gap` and `restored_gap_starts_too_late`, beside the fault suite on one disk. Under that load, 10 of 36 runs of the first failed, with 70d16637 too. Without it, 40 of 40 passed.

**Symptom.** `recover --restored` fences and rolls back the stores, waits for its `--timeout`, and exits with "the placement member belongs to no cluster". Once it ended with "the node has restarted or changed its identity".
The cluster serves nothing until the command is repeated, which then succeeded in 3 of 3 runs.

**Cause.** The members' snapshots are from different moments, so the other two find that one is an old copy. About 3 s after its start it sets its files aside, and becomes blank. The survey has listed it as a survivor before that,
and `fetch_images` repeats its request for that member's state until the timeout.

The second message came from the adoption: the member's restart had dropped the staged log.

**Fix.**

- The survey keeps each survivor's token and image. If the token has changed, that image still counts, beside the image of a successor that has one. The newest of all is used, so a retirement never lowers the result.
- The survey starts again if a member gives no image, instead of repeating that request. It lists the address of a member and its joining successor once.
- The command stages the log again if a member refuses the adoption, up to twice. A member that is retiring answers `unavailable`.

| Option | Result |
| --- | --- |
| Skip a survivor that has become blank | Rejected: it is safe only if the member has retired by itself, and its report does not say so |
| Use only the survey's images | Rejected: the members of a restored cluster can commit until the stores are fenced |
| Keep members from retiring during a recovery | Rejected: an interrupted command would have to undo that |

**Cost.** The command keeps a second copy of each survivor's image in memory.

**Test.** `operations/member_retires_during_recovery` blocks the command with a full pipe as its output. Without the fix it shows the first message, and its control the second.
A first script waited for the member's log lines and paused a store, and showed the symptom in only 3 of 10 runs.

## A store retires

**Found by** a variant of that test with one old store, whose region has a majority without it.

**Symptom.** The store retires and rejoins after the survey, and refuses its fence. The other stores have stopped by then, so a cluster that had healed itself needs a second recovery.

**Fix.** The command compares the stores' tokens with the survey's just before its first write, and otherwise refuses without a change. The survey and the plan take far longer than the two requests that remain
between that check and the fences. A retirement in that interval still gives `outcome_unknown`, and no test forces it. Before the fix, a repetition completed the recovery in 2 of 2 runs.
The store's successor then exited as removed, since the topology of the first fence omits it.

**Test.** `operations/store_retires_during_recovery`.
