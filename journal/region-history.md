# A region's size includes its history

## Problem

A region with 5 MB of rows, overwritten 80 times, never split, and its move transferred 501 MB. Counting the history is easy. The
difficulty is that it expires while the region is idle, and collection may not wake a region.

## Options

| Option | Verdict |
| --- | --- |
| Count only the history of live rows | An emptied prefix would merge into one region with all its deleted data |
| Let the directory expire sizes | Its totals are replicated, so the leader would sweep all regions through its log |
| Measure again at the expiry, without a log entry | The replicated estimate stays wrong, and a new leader knows of no expiry |
| Store the history's size and end with the measurement | Chosen. A leader keeps the ends in a queue, and reports the smaller size without a read |

A replica's record may not exceed 256 bytes, so three 32-bit fields and a 32-bit count of deletions replace two 64-bit fields. They
are encoded as one variable-length integer, whose low bits are the old field, so old logs and records decode unchanged.

A measurement reads what a move would export. One row's history cannot be split, so the next measurement waits for an eighth of
the region's size instead of an eighth of `split_bytes`. Applying a merge cannot know the collection point, so the older of two
histories counts as unmeasured writes.

The same rows now form 16 regions, and the move transfers 38 MB, in one run.

## Costs

Deleted rows now count in `node list`, and delay merges, until the retention has passed. All of a measured history counts until its
newest version expires, and in an idle region until the oldest feed [of its keys](bugs/stopped-feed-keeps-other-sizes.md) has passed it. Hot regions split sooner.
