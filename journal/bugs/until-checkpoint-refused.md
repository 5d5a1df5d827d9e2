# The last checkpoint of `feed --until` was refused

## Found

By a model's independent test of the core. Two members were down across the end of a consumer's window. The window's last
checkpoint then gave "discard the data derived from that history", although nothing had been rolled back.

## Cause

A checkpoint held the timeline in which its feed had started. With that timeline, a timestamp in a later outage looks abandoned.
Other checkpoints are moved to the start of the outage, but the last one has the timestamp of `--until`.

## Fix

A checkpoint holds the latest timeline that its feed has confirmed. A feed confirms the timeline after an outage before it passes
that outage, so every checkpoint in it is accepted, also one from `Feed::get_checkpoint`. Two ways to accept an abandoned position ended too:

- The first timestamp of a millisecond was exempt, for `--until` with a time. Checkpoints of 0.1.0 [stayed so at first](abandoned-backup-of-first-release.md).
- The list dropped its oldest timeline at 4,096. It now drops only those below the retained history.

## Rejected by reasoning

- Ending at the last delivered commit: an idle feed would release no history, and its checkpoint would become `too_old`.
- Rounding the timestamp to the exempt form: it widens a hole in the check.

## Cost

An earlier version's last checkpoint is refused if its `--until` was an RFC 3339 time in an outage that began after the feed's
start. `--from` with that time resumes it.

## Tests

`tests/processes/core/until_checkpoint_refused.py`, and the tests in `timelines.rs`.
