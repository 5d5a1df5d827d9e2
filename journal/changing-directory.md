# A directory that changes

**Problem.** Reports of splits, merges and moves arrive three times each and out of order. A wrong answer deletes a
replica. The table holds 6 million regions on the thread that issues timestamps. Options without numbers were not built.

## Start keys only

A map of ranges has gaps between the report of a parent and that of its child, and every reader must handle them. With
start keys only, the rest of an overlapped record stays as a fragment with its old epoch. The table is then exactly
"the highest epoch for each key", which does not depend on order, and a model test compares it with 1,500 shuffled changes.

## Pages that expand on their first change

A second map of changed ranges over the initial regions would need a merge of two sources in every listing. Instead there
is one map of pages, and a page is either a range of initial indexes or 128 records. Creation is no longer free: it
builds 47,000 page entries, and its step takes 24 ms instead of 3.

The index for the scheduler maps a copyset to pages, not to regions: 4 bytes an entry instead of a key, and far fewer entries in a
small cluster. Initial pages need no entries, since the layout locates their regions.

The expansion of a page was assumed to cost 30 µs. With 999 stores nearly every region of a page has another copyset, so it
is 128 insertions into different trees that all miss the cache: 42% of a profile of random reports. A round that allowed
32 expansions had steps of 12 ms on followers and 25 ms on the leader, on an overloaded machine. A round now allows 8.
That gain is unconfirmed: the next runs, at a load average of up to 85, had steps of 30 to 71 ms.
Leaving those pages to the layout as hints was rejected: after a store has left, a search would check every stale hint.

## Region IDs

One log entry per split would add a sync to each. A leader reserves 1,024 IDs, and uses only blocks that it proposed in
its own term, so no state about which command named an ID has to survive it.
