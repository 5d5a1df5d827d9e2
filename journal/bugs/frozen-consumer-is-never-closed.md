# A frozen consumer kept its connection for ever

**Found by.** A model's independent test of the clients.

**How it showed.** A stopped process with a large HTTP/2 window still held all 40 permits for old values after 330 s.

**Cause.** Only reads checked the idle timeout, and h2 reads nothing while a write is blocked.

**Fix.** A blocked write checks it too. A write that becomes unblocked counts as activity.

**Test.** `blocked_write_ends_at_the_idle_timeout`.
