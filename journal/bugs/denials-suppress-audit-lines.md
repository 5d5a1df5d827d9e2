# Denials kept an allowed change out of the audit log

**Found by.** A model's independent test of roles, limits and bad input.

**How it showed.** After 2,000 denied anonymous requests, another client's `DeletePrefix` left no line.

**Cause.** Denied and allowed calls shared the limit of each caller and the total one, and also the test for a repeated line.

**Fix.** They count separately, and only denials have a total limit.

**Test.** `denials_hide_no_allowed_call`.
