# A moved member stopped the cluster while a zone was down

**Found by** a model's independent test of the fixes for old disks. It was a regression of [the rule for copies](recent-disk-copy.md).

**Symptom.** Member a is moved with `cp`, and zone c fails. Member a waits for member c, so nothing commits.

**Cause.** A copied member trusted no store, because the stores of its zone may have been restored with it.

**Fix.** Stores recognize their own copies too, and a copy confirms nobody until it serves. The stores of two zones can then confirm a
copied member like any other.

The first version stopped there, and failed `zone_that_was_restored_from_copied_files_waits_for_every_member`, whose store does not notice
its copy. So one of the stores must also serve. None can, if the other zone has just started too.

**What remains.** The member waits if all stores of its zone were copied with it, or if all stores restart. It cannot tell that from a
restored zone beside one that missed the writes, where serving loses them.

**Tests.** `stores_of_two_zones_confirm_a_copied_member`, and the process tests `moved_member_waits_for_down_zone` and `zone_copy_waits`.
The [witness sets](../registration-and-witness-sets.md) later replaced the rule for copies, with the first test and the expected failure
`moved_member_waits_for_restarted_stores`. The remaining wait is that of a restarted zone, which `attestation_ends_wait` tests.
