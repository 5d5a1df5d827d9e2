# A `cluster` command could miss a node that had just started

**Found by** a model's diagnosis of a failed process test, whose harness had the same mistake.

**Symptom.** The test took a starting store for a stopped one. By the code, `cluster stop` or `cluster down` could likewise have left it running.

**Cause.** A process is recognized by its arguments, which are empty during an exec. A node executes itself again to configure its allocator.

**Fix.** The search waits for the arguments of a process whose ID is a node's, for as long as it has memory.

**Test.** `process_that_executes_itself_again_is_always_found`.
