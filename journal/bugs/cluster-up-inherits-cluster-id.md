# `cluster up` failed while `TORPOR_CLUSTER_ID` was set

**Found by** a model's independent test, as a lead.

**Cause.** The nodes of a local cluster get none of the caller's `TORPOR_` variables, but its `torpor init` inherited the ID, which no new cluster has.

**Fix.** It is removed there. Of the two other variables that `init` reads, one was already removed and a flag overrides the other.

**Test.** `up_creates_a_cluster_while_the_environment_names_another`.
