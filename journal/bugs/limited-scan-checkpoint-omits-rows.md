# The checkpoint of a limited scan omitted the remaining rows

**Found by** a model's independent test of the placement service.

**Symptom.** `scan --limit 5 --checkpoint` and its feed delivered 5 of 20 rows.

**Cause.** Every page's checkpoint claimed a complete scan.

**Fix.** The checkpoint of an unfinished forward scan has the next key, so the feed delivers the rest. A reverse scan has its remainder below the
delivered rows, which a feed cannot express. Starting at the range's first key would repeat rows, so that checkpoint has a flag and is refused. Page
tokens keep only the position, so that 0.3.0 stores still continue them.

**Test.** `feed_delivers_the_rest_of_a_limited_scan_and_refuses_a_reverse_one`.
