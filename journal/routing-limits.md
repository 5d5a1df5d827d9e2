# Recorded routing problems that got no change

**A write was refused as `overloaded` after the last repair** (seeds 632667 and 647039, replayed at f2be05f). Both seeds draw an admission window of 400, which is
1/64 of the default. The recovery check then writes to all regions at once, with over 100 requests for cross-region transactions. The refusals
start within that burst, and the client's retry budget ends before it has drained. That is the documented answer to overload, so these are
false failures of the check. The check was left as it is.

**A read at a store failed after the last repair** (seed 2018645 at 26897c9). The store pulled 388 chunks of 300 bytes, one in each round trip of 23 ms. That is the
[slow pull](catch-up.md), and no fault of the router.

**After 10 s without timestamps, a get needs all three replicas.** Take two stores that reach each other, but no member and not the third store. Either those
are down, or an operator has declared the two lost, and the third has accepted new writes. The two receive the same messages in both cases. So any rule that
answers in the first case gives a stale read in the second. The promise of fresh reads allows a refusal and forbids that. While `recover --lost` exists, this has no fix.

**A consumer that is cut from every node that it knows never finds a newer store.** [No protocol can connect them](catch-up.md#a-consumer-and-a-new-store). One neighboring case did
have a fix: a consumer that reached a store and an isolated member asked only the member for new nodes. The member now refuses, and the store is asked.

**Reads were refused or slow for 10 s after a store's or a zone's return.** Both records are of saturated machines, and the refusals were `overloaded`, which breaks no
promise. Two causes of slow reads at a return or an election are fixed: [dropped requests](bugs/read-at-restarted-store-waits-5s.md) and a
[late resend](bugs/read-waits-a-round-after-election.md). Whether they explain the records is unknown, since neither run was repeated.
