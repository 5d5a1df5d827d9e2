# A scan of an empty range was denied

**Found by** a model's independent test of the clients.

**Symptom.** With a certificate for `shipment/`, a gRPC scan with equal bounds inside that prefix got `permission_denied`.

**Cause.** An empty range is replaced by an empty one at the key `\0`, which was then compared with the prefixes.

**Fix.** An empty scan needs only the role.

**Test.** `test_role_and_prefix_of_the_certificate_apply`.
