# A sink wrote a resolved record within a gap's rescan

**Found by** a model's independent test of the Kafka sink.

**Symptom.** The topic had the gap record, some rows, a resolved record just below the gap's end, and the other rows. The consumer took 55,626 of 300,000 rows for complete.

**Cause.** A resolved record waits for the acknowledgement of the earlier changes, while the later records are already queued. Only after a gap do those precede its timestamp.

**Fix.** A sink writes no resolved record below the end of an accepted gap. Waiting for that record before the gap's would not cover a sink that restarts within the rescan.

**Cost.** With `--accept-gap`, resolved records pause until the rescan is complete. Acknowledgements do not.

**A second mistake.** The manual told a consumer to forget a span's rows at each partition's gap record. The last one to be read then erased the other partitions' new rows. The rule now
applies to the keys of that partition, and the record has `partition_count`.

**Test.** `kafka/resolved_record_inside_rescan`, whose consumer follows that rule.
