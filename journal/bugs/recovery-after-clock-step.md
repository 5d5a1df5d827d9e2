# Commits fell below a resolved timestamp after a recovery and a clock step

## Found

The design of the recovery recorded it as a limit. With all members lost, all stores restarted and the clocks set back, new
timestamps continued just above the last commit, and so below what an idle cluster had published.

## Cause

A store held its newest timestamp only in memory.

## Fix

Each store overwrites and syncs it in the file `timestamp` once a second. A recovery continues 3 s above the newest such file. One store
whose disk was less than about a second late suffices.

## Rejected by reasoning

- A durable bound that must precede each use of a timestamp: it puts a disk on the path of every resolved timestamp.
- A bound 20 s ahead, written less often: a quick recovery would start that far ahead of the clock.

## Cost

One thread, and one `fdatasync` of 12 bytes a second, on each store.

## Test

`tests/processes/timing/recovery_after_clock_step.py`.
