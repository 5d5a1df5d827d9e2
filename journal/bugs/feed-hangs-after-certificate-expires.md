# A feed hung silently after its certificate expired

**Found by** a model's independent test, as a lead.

**Cause.** Only a client's first connection reported a TLS refusal. Later dials discarded the cause, so every node looked unreachable, and a feed outlasts that without a limit.

**Fix.** If TLS refuses two nodes and no node is connected, calls fail with `permission_denied` and the cause, which ends a feed. One refusing node is still only skipped, since its own
certificate may be the wrong one. The client keeps dialing, so it works again once its files are renewed.

**Cost.** A consumer whose certificate is renewed only after it has expired must be started again, from its checkpoint.

**Test.** `feed_ends_with_an_error_when_its_certificate_expires`.
