# A full log pipe blocked elections and exits

**Found by** a model's independent test of the environment, which restated public bug reports of other databases.

**Symptom.** When the reader of a member's standard error stopped reading, that member blocked at its next election, and 0 of 5 writes
succeeded. Blocked nodes still ran 9 s after SIGTERM.

**Cause.** Every thread wrote its own log lines to standard error, also the one that runs a member's timers.

**Fix.** Log lines go through a queue of 8,192 lines to one thread (`tracing-appender`). Every exit, including a panic, writes the
queue for at most 1 s, and another thread ends the process after 2 s in any case.

**Audit lines** were dropped too, and so were those of a caller above 50 in 10 s, who could thus hide a call. Now they have their own count in the queue, and a call whose line does not fit is refused. Denials may take half of it,
and callers below `admin` three quarters. Refusing as soon as a line has waited for a second would lose fewer lines at a kill, but stop every consumer's acknowledgements at a pause of the log's reader.
`environment/blocked_log_loses_no_audit_line` tests this.

**Cost.** A full queue drops the other lines. SIGKILL or an abort loses those that are still queued.

**Test.** `tests/processes/environment/blocked_log_pipe.py`.
