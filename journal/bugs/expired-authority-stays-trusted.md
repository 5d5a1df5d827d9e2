# An expired authority stayed trusted

**Found by.** A model's independent test of roles, limits and bad input.

**How it showed.** After its `--lifetime`, its certificates still wrote, and it issued new `admin` certificates that worked.

**Cause.** A trust anchor of webpki has no validity period, and `cert client` checked none.

**Fix.** The verifier tries one authority at a time, and refuses a chain whose authority has expired. An open connection is verified
again at the earliest expiry of its chain and its authority. The expiry metric, and so its alert, reports that earliest time too. An
expired authority issues nothing.

**Test.** `expired_authority_issues_nothing_and_its_certificates_lose_their_connections`.
