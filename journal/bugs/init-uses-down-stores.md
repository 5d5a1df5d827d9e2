# `init` created regions on stores that were gone

## Found

By a model's independent test of the operator's tools. A first `init` timed out with two of three stores. Those two were wiped, and
the third was started. The second `init` reported success, and no region ever had a majority.

## Cause

`init` counted every store that had ever joined. The members cannot tell which of them run, since a store reports only once it has
its regions.

## Fix

`init` asks each joined store to describe itself, and waits while stores of two zones do not answer as members of the cluster. One silent
zone is allowed, as before: its regions serve, and its stores can be replaced. Leaving silent stores out of the layout was not built,
since a store that is merely slow would start without regions.

The cost is that `init` must reach the stores of two zones, and not only the members. Test: `environment/init_uses_down_stores`.
