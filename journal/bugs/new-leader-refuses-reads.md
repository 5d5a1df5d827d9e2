# A new leader refuses reads until its first commit

**Found by** the script `requests_complete_soon_after_the_election_that_follows_a_freeze`: a read ended 770 ms after the election, with a limit of 120 ms.

**Cause.** Only a request that had not started waited for a new leader's first commit. A confirmation that arrived before that commit, about 10 ms with
a certification, was refused. Both live replicas refused the read, so the client tried the frozen store.

**Fix.** The leader keeps up to 1,024 such confirmations, and handles them when it has applied an entry of its term or has stepped down. To the
protocol that is a delayed message.
