# A split at the end of a region's rows halved its size in the directory

**Found by.** A model's independent test of the operator's tools.

**How it showed.** After eight imports of 10 MB, `node list` showed 45 MB, also once every region was idle. Balancing and merges use the same sizes.

**Cause.** The directory gives each part of a split half of the size. The left part's leader measured its rows again, found the size that it
had reported before the split, and so did not report it.

**Fix.** A leader reports every measurement of a region that goes idle. That costs at most one report for each scan or lookup, and the directory
replicates only a size that has changed.

**Test.** `tests/processes/operations/size_after_uneven_split.py`.
