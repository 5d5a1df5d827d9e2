# The billing example omitted the acknowledged part of a scan

**Found by.** A model's independent test of the billing example.

**How it showed.** Another consumer had acknowledged the first page, and 15,000 charges totaled 5,000.

**Cause.** The program tested `scanning`, which stays true until the last page. The API did not say where a scan
resumes.

**Fix.** With a database without a checkpoint, the `Feed` call sets `needs_full_scan`.

**Other options.** A field in `NamedFeed` would not reach a certificate with prefixes.

**Test.** `test_partly_acknowledged_scan_is_refused`.
