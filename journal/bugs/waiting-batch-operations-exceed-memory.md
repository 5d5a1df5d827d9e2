# `Batch` operations that waited for memory held their decoded lists

**Found by** a model's review of the messages of empty list elements, which [fuzzing](../fuzzing.md#memory-of-a-request) had bounded one at a time.

**How it showed.** 24 unread streams each sent 100 gets, and then a commit of 490,000 empty mutations in 1 MB. A store with `--memory 256MB` reached 797 MiB.

**Cause.** An operation was decoded, and then waited for its admission behind the unread results. Only its encoded bytes were charged, and the decoded list takes 50 times as much.

**Fix.** An operation with a list of over 24 entries that must wait is encoded again, and decoded once it is admitted. A `Feed` call now checks the lengths of its lists before its first request.

**Rejected.** Refusing lists above their limits early. A legal list of 10,000 entries still takes 50 times its bytes, on each of thousands of streams.

**Still true.** Each client thread can decode one message without a charge. With 32 such calls at once, and no unread results, the same store peaked at 111 to 199 MiB, for five kinds of list.

**Test.** `limits/waiting_batch_operations_stay_encoded`.
