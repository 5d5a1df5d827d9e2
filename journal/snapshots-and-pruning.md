# Snapshots, pruning and encryption of backups

## Snapshots

A new backup read and uploaded every region, although most are idle. A later snapshot in the same location now shares the unchanged chunks.

**The backup's own changes say which chunks have changed.** That needs no request to a region and no history in the cluster, and is
indifferent to splits, merges and moves. The command reads the log since the previous snapshot once. A changed row rewrites its chunk, so small regions
are now grouped up to 256 KiB instead of 16 MiB. Smaller chunks would make the manifest itself exceed 3% of the data. So with regions of 20 KB, a
change to every hundredth region uploads 11%.

| Rejected | Why |
| --- | --- |
| Sharing chunks between sibling locations | Deleting a path would damage another backup |
| Asking each replica for its newest commit | An idle follower's answer needs a proof that it is current, which wakes the region |
| Merging the log into the chunks without the cluster | One machine would move all changed data. And a snapshot that is read again does not inherit a fault of the log |
| Naming parts of old chunks | A few live rows would keep a large file |

## Pruning

A prune writes a mark, and then deletes only files from up to the marked snapshot. It never writes the manifest, so it needs no lock against
a running backup. The names of later chunks have their snapshot's timestamp, so equal contents never revive a file that a prune is deleting.
A prune does not know of a running restore, which fails if it needs a deleted file.

**A late writer truncated a pruned log** (found by review). A store that paused within an append writes the shard's head after a takeover, a snapshot and a prune. No segment continued that head, so
a restore silently ended at the snapshot, and a new writer would have continued there. The late store can also create its pruned segment again, with an end above the snapshot that is on no chain, so a comparison
with the snapshot alone is not enough. A reader now lists the marks after it has followed the head. In a pruned log whose end is below the mark or below a later segment, it restarts at a kept segment, and it fails if the
end stays below the mark. That costs one listing, and one more for each shard of a pruned log. If the late end is above every segment and a new writer starts at it, the log has a gap, at which a restore fails.

A second review found that this fix ignored the head of a pruned copy that lacks its last segment, which then restored without it. The later of the two ends now counts.

**Open, by reading.** In a bucket, a late end inside the last segment passes the short check, since no segment starts above it. A writer that takes over at that moment
starts there, so two segments overlap, and a restore reads those transactions twice. What it then writes was not examined. Verifying the end against the last segment needs a complete listing.

## Encryption

The storage layer encrypts whole files, so chunks, segments and the manifest need no code of their own. Each file has its own key, from a
random salt and its name, so many stores can write without coordinating nonces. The stores read the key from a path, and get only that path and
the key's ID, as with the bucket's credentials. An older store would write plaintext, hence the need for cluster version 7.
