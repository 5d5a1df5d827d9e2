# A Python client never connected under steady load

**Found by.** A model's independent test of the clients.

**How it showed.** If its first call fell into an outage, all of 3,000 gets from 6 s after the outage failed, while a new client
worked.

**Cause.** Calls took turns to connect, each with only the rest of its own timeout, which was the interval between two arrivals.

**Fix.** All calls share one attempt, which has the whole timeout. A call that outlasts one attempt joins the next for the time that it
has left.

**Test.** `tests/processes/clients/client_never_connects_under_steady_load.py`.
