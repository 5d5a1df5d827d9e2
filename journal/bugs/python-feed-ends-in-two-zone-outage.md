# A Python feed ended during the outage of two zones

**Found by** a model's independent test of the fixes to feeds. It was a regression.

**Symptom.** With two zones down for 20 s, the iterator raised `UnavailableError`, where it had waited.

**Cause.** A store now ends its `Feed` calls when it reaches no other zone. The client counted those errors toward its timeout.

**Fix.** Once a feed has delivered a batch, each `unavailable` from a reachable store restarts that timeout.

**Test.** `tests/processes/clients/python_feed_ends_in_two_zone_outage.py`.
