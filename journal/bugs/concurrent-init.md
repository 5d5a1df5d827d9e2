# `init` succeeded with the boundaries of another run

A model found it while restating public bug reports of other systems. Of three concurrent runs with different split keys, one exited with 0 although the
cluster had another's keys, or a mixture.

The request to create the regions named only the number of staged keys. It now carries a hash of them, which the leader compares before it creates
anything. Comparing afterwards would have needed no new field, but would have left a cluster that no run asked for. Concurrent runs can now all fail, and
a single further run succeeds. Test: `creation_never_takes_the_keys_that_a_concurrent_run_has_staged`.
