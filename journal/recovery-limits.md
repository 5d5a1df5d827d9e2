# What a recovery or a rollback cannot repair

The model that fixed `torpor recover` went through its recorded limits. These stay, each by argument and without a measurement.

| Limit | Why it stays |
| --- | --- |
| Two replaced zones that resume and reach no survivor serve as the old cluster | They receive exactly what they would if the third zone had failed, and then they must serve. The command states that lost nodes must never run again |
| Two replaced stores answer a get if a hypervisor hides their pause | The same precondition. Without a clock, only a round trip to a member or the third voter in every get could tell, and gets would stop with the first zone and placement failure |
| A recovery loses writes in its gap, a transaction can be partial, and a resend can apply twice | The only copies of those writes and their retry records are gone. The surviving parts may have been read, and do not list the lost keys, so they cannot be completed or undone |
| A live feed has delivered writes that a recovery then loses | They were committed when they were delivered. Waiting for the third replica would stall the feed at every single failure. The feed stops at the gap, and the rescan replaces them |
| A rollback of every node records no gap | The disks equal those after a power failure at the time of the copy. `recover --restored` records one |
| A consumer with a plain timestamp, or only a stored checkpoint, is not told of that rollback | For the same reason, the cluster sees an outage and a request that is valid after an outage. A timestamp can be computed, and a stored checkpoint is part of the copy |
| A refused region lags for ever, and delays the retirement of its stores' neighbors | A region is now refused only if no running store has its data. The cluster then needs a restore in any case |

Without a surviving member, a recovery loses the named feeds and the settings, and a stale survivor moves a stored checkpoint back.
Their only copies were on the lost majority, and the command prints what it keeps. No change is skipped: the history is held, and no feed
is created on demand meanwhile.

One case remains open: [a checkpoint without a digest from just after a copy of running nodes](bugs/position-just-after-copy.md#open).
