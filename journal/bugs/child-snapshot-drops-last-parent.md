# A snapshot displaced the last copy of a region

## Found

By the model that fixed `torpor recover`, which looked for other places that delete a last replica. A store misses a split. One half
then moves a voter, and the other half's two other stores are lost. The store returns, and the recovery refuses the lost half.

## Cause

The store deleted rows on evidence about other keys, or on evidence that was too old. Six paths did so:

| Path | Deleted |
| --- | --- |
| The parent's snapshot shrinks the replica, also as a log-only one | The child's keys |
| The child's snapshot displaces the outdated parent | The parent's keys, and those of other children |
| A snapshot discards a replica that it cannot update in place | The keys outside that snapshot |
| A message names a later replica of the region | The keys that were split off before |
| A recovery shrinks its survivor | The keys of a region whose stores are down, but not named as lost |
| The directory confirms a removal within 2.5 s of the loss, while it still counts the lost stores as up | All keys |

## Fix

Keys that a replica loses without having applied that change become a *retained copy*: a hold on the range, with the replica's last
state. It is in the log, and each checkpoint logs it again. It ends only on evidence of another copy: an offer of those keys from a later
epoch, another local holder, or the directory's answer, at least 3 s later, that their regions have a live majority and do not name this
store. `recover --lost`, `--placement` and `--restored` all use retained copies.

## Options that lost

- The first fix dropped an outdated parent only while a store of its old descriptor answered. That blocked a child that had its majority,
  and still lost a parent that had moved away from the answering store. It is removed.
- Refusing the parent's snapshot in the same way blocks a healthy parent for good if both old peers were replaced.
- Releasing a copy whenever its regions have a live majority counts this store, which has no replica of them. A rebuilt directory that
  lacks a move then shows a majority of two stores without data.

## Cost

The rows of a region without a majority stay on disk until it is recovered or returns, and their store asks the directory every 3 s.
A second snapshot into a displaced parent's range can need a checkpoint of its own. The store's log has two new items.

## Tests

In the simulator's `disasters.rs`: `snapshot_of_the_parent_does_not_release_the_last_copy_of_the_child` and its mirror,
`half_of_a_missed_split_is_kept_if_it_has_moved_to_a_lost_store`, `store_that_missed_random_changes_continues_every_key` and
`retained_copies_are_released_if_no_store_is_lost`. On processes: `operations/placement_recovery_hides_moved_child` and
`operations/retained_copy_outlasts_all_members`.
