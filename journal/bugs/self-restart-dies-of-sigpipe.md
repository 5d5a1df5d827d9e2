# A node that restarted itself could die of SIGPIPE

**Found by** a model's independent test of the operator's tools: once in a few hundred recoveries, and always with `execve` delayed by 300 ms.

**Symptom.** `recover` exited with 0, and a node stayed down without a log line.

**Cause.** `Command::exec` restores the default action of SIGPIPE before it calls `execvp`, while the other threads still write to sockets.

**Fix.** The node calls `execvp` directly. The only other `exec`, for the allocator's settings, precedes every socket.

**Test.** `tests/processes/operations/self_restart_survives_sigpipe.py`.
