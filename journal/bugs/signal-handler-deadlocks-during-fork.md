# A call from a signal handler deadlocked during `fork`

**Found by.** A model's independent test of the clients.

**How it showed.** A supervisor whose SIGCHLD handler called the client hung after five forks.

**Cause.** The worker was paused between two hooks of `os.register_at_fork`. Other modules' hooks run in between, and with them
Python's signal handlers.

**Fix.** The pause and the resumption are `pthread_atfork` handlers, between which no Python code runs.

**Test.** `tests/processes/clients/signal_handler_deadlocks_during_fork.py`.
