# The billing example misread amounts, and could not use TLS

**Found by.** A model that followed the manual to the letter, and read the example.

**How it showed.** `1_000` counted as 1,000, and a total above 2^63 overflowed. Against a TLS cluster the program
retried for ever.

**Cause.** Python's `int` accepts underscores, and SQLite turns an overflowing sum into a float. The program had only
plain channels, and always called `CreateFeed`, which needs `admin`.

**Fix.** Amounts must match a pattern, and totals are added and checked in Python. `--tls-dir` takes a certificate, a
refused `CreateFeed` is skipped, and a start that no store answers ends after 30 s.

**Not changed.** `feed status` still needs a certificate without prefixes, since it reports the writes and regions of
all keys.

**Test.** The tests of values, totals and certificates in `test_billing.py`.
