# `status` was `healthy` with a broken link between two stores

Noted by the model that fixed `ok-to-stop`. With a link cut between two voters, the third one leads, so nothing lags and every node
reports. But one more failure stops those regions.

A store's report now names one neighbor that does not answer. A member shows it as the problem `broken_link` once the same neighbor
has been named for 3 s, and both stores have been healthy for as long. Without those delays, every crash and restart would look like a
broken link for a second. A report names only the highest silent ID, so a store that is down can hide a link until it returns or is
replaced. The cluster is `degraded` then in any case.

Test: `status_shows_a_broken_link_and_takes_no_restart_for_one`.
