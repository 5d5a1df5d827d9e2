# Repeated conditions stalled each store in turn

**Found by** a model's independent test of the limits.

**Symptom.** One commit of 330 KB, with 10,000 conditions on 35 large values, caused 104 to 122 elections.

**Cause.** Each condition, and each repeated key of a read set, read its whole value on the worker.

**Fix.** The prefetch and the validation read each key once, so their work is bounded by the region's size.

**Tests.** `repeated_conditions_cost_one_read_of_their_value`.
