# A worker with an ancestor's process ID hung

**Found by.** A model's independent test of the clients.

**How it showed.** In a daemonized service, the worker that got the first process's ID hung without a timeout.

**Cause.** `ProcessLocal` compared process IDs, so the worker used a runtime whose thread it lacked.

**Fix.** It compares a counter that a `pthread_atfork` handler raises in each child.

**Test.** `tests/processes/clients/forked_worker_with_reused_process_id_hangs.py`.
