# A fork during a name lookup disabled that name in the child

**Found by.** A model's independent test of the clients.

**How it showed.** Every call of the child raised `UnavailableError`, also from a new client.

**Cause.** The child inherited the flag of a running lookup, without its thread.

**Fix.** The child forgets all lookups when it starts its runtime.

**Test.** `tests/processes/clients/fork_during_name_lookup_disables_child.py`.
