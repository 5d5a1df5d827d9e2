# Restore by ingestion

`restore` commits one transaction for each run of rows with one partition hash, and replays the log in one process.
`init --restore` lets each store write its own replicas as table files before it serves. `scripts/measure-restore.py` measures both.

## Decisions

- **One placement entry creates the regions and names their source.** So no store can learn a region and start it empty, however late it
  joins. The source pins the timestamp and the snapshot, because the backup can grow meanwhile.
- **The three replicas load independently.** They are equal because the load is a function of the source. Loading one and sending
  snapshots would save two downloads, but make the second and third replica wait, and cost as much CPU time.
- **The load is a merge of sorted runs.** The snapshot's chunks are one run. A store reads every increment and segment, keeps the changes of
  its own regions, and spills them as sorted runs. A log that is sorted in the bucket, or a standby's next batch, is one more run.
- **Commit timestamps are kept**, and shifted down only if the backup is ahead of the new clocks. A feed's unacknowledged transactions are
  then ordinary versions, and need no replay.
- **The restored history ages from the time at which stores of two zones serve.** Otherwise a long load would let the collector remove
  what the feeds need before they exist.
- **A replica's record is the cursor.** It is written after the replica's files, so a killed store skips exactly the complete replicas.
- **A store reports a count of failures.** A repeated command would otherwise fail on the message of a cause that has been removed.

## Results

On rows of the Remora mix, a restore fell from 226 to 21 CPU-seconds per GB; see [the figures](../docs/performance.md#backups-and-repair).
The limit was 25, and the goal of 12 is missed. The profile is flat: LZ4 has 16%, zstd 7% and SHA-256 4%.

## Not done

- A measurement at 10 GB. Writing that backup did not end within the 6 minutes allowed for it.
- Each store reads the whole log since the snapshot, so that work does not shrink with more stores. `backup --snapshot` bounds it. A job that
  sorts segments by key in the bucket would divide it.
- A standby that follows a log.
- `import` into an empty range still commits every row.
