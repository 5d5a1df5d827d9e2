# One commit's debt blocked other clients for 17 s

**Found by** a model's independent test of the limits.

**Symptom.** After a validation of 0.7 s, another client's compare-and-set was refused for 17 s. Four commits with one
ID made that 69 s.

**Cause.** The estimated cost was a debt without a bound, and the budget never refused the last transaction ID, which a
client can repeat.

**Fix.** The debt is at most 20 rounds. Only the other parts of one coordinator's attempt pass a spent budget.

**Tests.** `debt_of_any_size_is_repaid_within_twenty_rounds`.
