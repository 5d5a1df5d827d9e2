# An export to /dev/stdout replaced the redirected file

**Found by.** A model's independent test of the bulk commands.

**How it showed.** `export --output /dev/stdout >> FILE` destroyed the earlier contents of FILE.

**Cause.** `canonicalize` follows the descriptor's link in `/proc`, so the export renamed its temporary file over a file
that it had not been given.

**Fix.** Links are followed one at a time, and not inside `/proc`. A descriptor is appended to. If it is standard
output, the summary goes to standard error, as without `--output`.

**Other options.** A list of names such as `/dev/stdout` misses links to them.

**Test.** `export_to_a_descriptor_appends_to_its_file`.
