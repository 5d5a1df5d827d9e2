# A client without a known member kept a dead proxy

**Found by** the simulator's seed 96001595, at 70d16637.

**Symptom.** A join timed out after 110 s, although two members and two stores ran.

**Cause.** All three members that the router knew had been replaced or refused. It suspected the two running stores, from an earlier partition. The third store had long been
refused, but no request had gone to it directly, and a failed forwarding counts against the target. So it stayed the only usable proxy, and
suspected stores were asked for the topology only if there was none.

**Fix.** While every member is suspected and no store is known to answer, those requests go to random stores. Otherwise a quarter of them do, since a proxy can
answer only with errors. Suspecting the proxy instead would blame it for a slow member. A quarter in both cases was our first fix, and too slow: the test's client made
11 tries in 20 s, and all went to the dead store.

**Cost.** A client that reaches no member and few stores wastes up to a quarter of its reloads of the topology.

**Test.** `client_without_a_member_asks_suspected_stores_if_its_proxy_is_dead`.
