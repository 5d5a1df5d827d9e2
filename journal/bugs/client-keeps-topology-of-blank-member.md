# A client that connected to a joining member never worked

**Found by** a model's independent test of the members' starts, on real processes in 4 of 4 runs. Release 0.3.0 has it too.

**Symptom.** A client connected while a new member answered, but had not received the directory. Its writes still timed out 20 s after the cluster was healthy.

**Cause.** That member's topology has no store. A write begins with a timestamp from a store, and only a failed try reloads the topology. With no store, there was no try.

**Fix.** A client that knows no store reloads the topology until it does. That also helps against members of 0.3.0, which a refusal by the member would not.

**Test.** `client_that_knows_no_store_reloads_the_topology`.
