# A store that had been paused deleted keys late

**Found by.** A model's independent test of storage and replicas. A second one, of the core, found the variant with dropped periods.

**How it showed.** After a pause of 22 s, a store deleted keys 20 s late, long after its return. After 5,600 clock steps within one
TTL, a key never expired.

**Cause.** A store fetched the placement service's record of elapsed time only once. It dated every commit of a pause at the pause's
end, and every commit before its oldest remembered period at that period.

**Fix.** It fetches the record again after each step of over 500 ms in either time, and every 10 minutes. A key's age is the highest of
the lower bounds from its own observations, the first record and the latest, so no key is deleted early.

**Test.** `store_that_returns_from_a_pause_deletes_the_keys_of_that_time_punctually`. The variant needs 11 minutes on real processes,
and has no test of its own.
