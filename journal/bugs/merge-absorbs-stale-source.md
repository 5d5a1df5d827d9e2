# A merge absorbed a source that an old disk had forgotten

**Found by** a model's independent test of the core's protocols, on real processes in 6 of 6 runs.

**Symptom.** A store's disk is copied during a merge, and the store then reaches only the target's leader. Both fail once the third
store has logged `CommitMerge`. The copy is accepted, and completes the merge without an acknowledged put of the source.

**Cause.** `CommitMerge` carries no data. It rests on three reports of a durable freeze, whose stamps only the leader had seen.

**Fix.** The leader has the stamps of the three stores certified before it proposes the entry. This is one case of
[the rule for uncertified stamps](../uncertified-stamps.md).

| Option | Result |
| --- | --- |
| Commit the entry only with a certification, never because every voter has it | Proposed by the review, and unsound by argument: the next leader commits the inherited entry with a certification of its own, and has not seen the reports' stamps |
| Put the reports' stamps into the entry | Not built: both current stores would be superseded, and the region would need an operator |
| Refuse to absorb a local source that is not frozen | Not built: it would only detect the loss, and the source belongs to another worker |

**Cost.** One certification in each merge, during which the source stays frozen: about two round trips between zones. The merge's timeout
grows by 500 ms when that begins, but not beyond the 1.5 s that a retry already had. No merge finishes without the placement service.

**Test.** `old_disk_that_lacks_the_freeze_completes_no_merge`.
