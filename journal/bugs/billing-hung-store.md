# The billing example stayed at a hung store for a minute

**Found by.** A model's independent test of the billing example.

**How it showed.** After SIGSTOP of its store, a charge reached the totals after 60 s.

**Cause.** gRPC's ping timeout is a separate option with a default of 60 s, and its connect timeout is 20 s.

**Fix.** The example sets them to 1.5 s and 2 s.

**Test.** `test_process_leaves_a_hung_store`.
