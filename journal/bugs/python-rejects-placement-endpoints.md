# The Python client rejected the manual's endpoints

**Found by.** A model that followed the manual to the letter.

**How it showed.** With the addresses of the placement members, every request raised `InvalidArgumentError`.

**Cause.** Only stores serve the public API, and the client could not learn their addresses.

**Fix.** A member's refusal names up to 16 stores in the trailer `torpor-stores`, and the client adds them to its
endpoints.

**Test.** `test_placement_members_serve_as_endpoints`.
