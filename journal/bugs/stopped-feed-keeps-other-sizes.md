# A stopped feed kept the sizes of regions that it does not cover

**Found by** a model's comparison of the fixes with the released promises. It was a known issue without a test. **Fixed.**

**How it showed.** While a named feed of one prefix was stopped, an emptied region of another prefix kept its 1.2 MB in the directory, although its history had been
collected. Such a region does not merge.

**Cause.** A region's estimate dropped its history only at the GC safe point, which is the lowest position of any feed. Only a measurement knew the points of ranges.

**Fix.** The estimate uses the lowest point of the region's own keys. The leaders' histories are sorted by their ends, but a held one can now precede an expired one.
So each round examines the next 64 that end below the highest point of any key, and starts again after the last.

**Option.** Examining all of them in each round would visit every held region ten times a second.

**Cost.** An awake leader with unexpired history reads the points of ranges a few times a round. Behind 20,000 held regions of one worker, a report can take 31 s, by arithmetic.

**Tests.** `size_falls_while_a_stopped_feed_holds_the_history_of_another_region` fails without the fix. `size_falls_only_after_the_drop_of_a_feed_that_holds_a_part_of_its_region`
checks that held history still counts.
