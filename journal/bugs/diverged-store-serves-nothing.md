# A diverged store served until it had asked a member

**Found by** the model that wrote [the detection of divergence](silent-divergence.md), which named it as a cost.

**Symptom.** B is paused while A serves from an old disk with C. B resumes, and serves for up to 3 s. If it reaches neither A nor a member,
it never stops.

**Cause.** B had to ask for the proof, once a second and only about peers that had been silent for 1.5 s. Nothing ordered that before C's
frames.

**Fix.** C announces the lineage of each new incarnation to its other peers, before it handles that incarnation's first frame. A new
connection starts with the lineages too. B needs a frame of A or C for a fresh read or a resolved timestamp, and the proof precedes it.

| Option | Result |
| --- | --- |
| B asks C after each silence, and drops its frames until the answer | Not built. It adds a round trip to the end of every partition |
| C refuses B's frames until B has confirmed the proof | Not built. B would still take resolved timestamps from C |
| C announces only to silent peers | Not built. It needs a threshold, and saves one round of checks for each restart |

**Cost.** A restart causes about two small messages for each pair of the store's peers. A greeting has up to 8 KB. It carries the 32 newest
lineages, so after more restarts during B's absence, or after C's own among more peers, B can depend on the members again.

**Tests.** `diverged_node_admits_no_frame_of_a_peer_that_continued_with_the_old_disk`, and the process test
`diverged_store_serves_nothing`.
