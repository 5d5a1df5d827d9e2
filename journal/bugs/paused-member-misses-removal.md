# A member that was paused during three replacements stayed ready

**Found by** a model's independent test of the operator's tools.

**Symptom.** A member is paused while it and then both of its peers are replaced. It resumes, and answers 200 at `/readyz` for good.

**Cause.** Only a peer that gets its messages tells a member of its removal, and it knew no running one.

**Fix.** A member that knows no leader asks its endpoints and six stores for the topology once a second, and exits if one has removed
it. It asks all of them, since the first to answer could be itself or another replaced member.

**Cost.** One idle thread in each member.

**Test.** The process test `paused_member_misses_removal`.
