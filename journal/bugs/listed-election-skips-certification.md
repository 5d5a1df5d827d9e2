# A lost request let a listed election skip its certification

**Found by** a model's independent test of the core's protocols, on real processes in 6 of 6 runs.

**Symptom.** A store wins hibernated regions in two lists, with two voters. The request that certifies the first voter is lost, and the
second succeeds. That voter's old disk later elects the former leader, whose put commits below a published resolved timestamp.

**Cause.** An answer releases every earlier sequence of its worker. That assumed that each request repeats the stores of the unanswered
ones. The queues of held replies did, but a listed election named its voter once.

**Fix.** The witness itself keeps each store until a certification that includes it is answered, so no caller can break the assumption.
Repeating the store in the worker was the other option. The certification of a merge would have needed the same.

**Cost.** A request can have a few more observations.

**Test.** `answer_to_a_later_request_covers_the_store_of_a_lost_one`.
