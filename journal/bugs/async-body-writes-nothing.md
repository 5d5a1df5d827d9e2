# Python's `run_transaction` reported success for a body that never ran

**Cause.** Calling an `async` or generator function only creates an object. The transaction then had no writes, and so succeeded.

| Option | Result |
| --- | --- |
| Inspect the function | Misses lambdas, wrappers and `map(txn.delete, keys)` |
| Run or exhaust the result | Needs an event loop, and moves a result's side effects ahead of the commit |
| Refuse every iterator | Breaks `return (key for key, _ in txn.scan(prefix))`, whose reads are complete |
| Refuse awaitables and futures, and lazy results that still reference the transaction | The reference count shows that through any wrapper. Misses `[async_helper(txn)]` and a returned closure |
| Refuse every result that references the transaction | Breaks a returned entity that keeps its repository object |
| Search the result for a callable, lazy or awaitable object that references the transaction (chosen) | Covers any nesting. The search runs only if the reference count has risen, and skips classes and modules |

**Test.** `test_body_that_defers_its_work_is_refused`.
