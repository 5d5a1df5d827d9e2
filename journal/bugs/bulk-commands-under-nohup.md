# SIGHUP ended bulk commands under nohup

**Found by.** A model's independent test of the operating environment, after a public report about another database.

**How it showed.** Import, export, backup and `delete --prefix` exited when the terminal closed.

**Cause.** A handler replaced the inherited `SIG_IGN`.

**Fix.** No handler is installed if the process's status shows SIGHUP as ignored.

**Test.** `import_under_nohup_ignores_a_hangup`.
