# Paused or slow Feed calls delayed other scans and replays

**Found by.** A model's general test of paused readers, and a model's independent test of the clients.

**How it showed.** At `--memory 256MB`, a new initial scan waited 8.5 s behind 45 paused ones. Beside 48 consumers that read
100 KB/s, a replay of 60 MB took 23 s instead of under 1 s.

**Cause.** Each call holds its last page or frames, about 2 MiB, until its client has taken them. Forty fill the budget.

**Fix.** Once a third of the budget is in use, a call reads an eighth of it divided by the number of calls that are behind. A page
is cut there, and a poll asks for a smaller frame. The reads of calls that pause one after another thus form a harmonic series.

**Other options.** Ending paused calls sooner hits consumers that merely process a batch, and does nothing about slow ones.
Dropping a paused call's events needs a resumable position inside a message.

That did not cover large values, or replays that began together. See [the later fix](paused-replays-delay-a-scan.md).

**Test.** `many_paused_scans_delay_a_scan.py` and `slow_consumers_delay_a_replay.py` in `tests/processes/limits`.
