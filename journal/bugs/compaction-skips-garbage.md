# A manual compaction still skipped garbage

Two collection tests used to time out in one run of 20, and [the first fix](../engine-collection.md#a-manual-compaction-skipped-garbage)
had never been measured. The model that worked on the storage layer repeated them on busy cores: 1 of 54 runs failed, and 8 of 56 with
eight copies of one test at once.

The first guess was [the early return of a flush](flush-returns-early.md), and flushing before the compaction did not help. A listing
of the files showed the same order in each failure: old files, a new one, and old ones that stayed untouched. RocksDB skips the last level's
new files, and then looks for further old ones in a list that it has already shortened. The collector took their garbage as gone.

The collector now forces the last level. That was rejected before, because it writes the newly compacted files twice, and that is its cost.
It makes the wait for running compactions unnecessary. The collection tests then passed 200 of 200 runs, eight at a time on four cores.
`compaction_drops_the_garbage_on_both_sides_of_a_newly_written_file` builds that order of files.
