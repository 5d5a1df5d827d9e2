# `node remove` reported success before it had begun

A model's independent test of the operator's tools found it. While another voter was behind, the command waited for its timeout, printed "Store 5 is removed" and exited with 0.
The store stayed active, with one of two copies of a write.

The command took every incomplete progress for a removal that was final. Telling the two cases apart would not have been enough: a store whose removal has
begun can still hold one of two copies. So status 0 now means that no region names the store, as a voter or as a learner, and every other end is an error
that says whether the removal has begun. Learners are now counted from the directory, since a new leader may not have adopted their moves yet.

A script that expected success from a blocked rebuild must run the command again. Test: the process test `operations/remove_reports_success_before_it_begins`.
