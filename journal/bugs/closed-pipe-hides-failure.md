# A closed pipe hid a failure

**Found by.** A model's independent test of the operator's tools.

**How it showed.** `recover --lost … --yes | head -n 3` exited with 0 and recovered nothing. `ok-to-stop --json` exited with 0 for an
unsafe stop.

**Cause.** Any print to a closed pipe ended the command with status 0.

**Fix.** By default a command now continues without output, so its change and its status are those of a run with a reader. Only `scan`,
`feed`, `watch` and `export` end with their reader.

**Other options.** A failure status at a closed pipe would abandon a recovery halfway, and break `put … | head`.

**Test.** `closed_pipe_hides_no_failure_of_a_check`.
