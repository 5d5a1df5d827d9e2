# The leads of two reviews: roles and limits, and assumptions about libraries

**Found by** two models' independent reviews of release 0.3.0. They read these in the code, or saw them once, and wrote no script.

| Lead | Outcome | Test |
| --- | --- | --- |
| A bucket backup, also with `--continuous`, writes its manifest before a denial | Fixed: it checks its role first | `change_log/denied_backup_changes_nothing` |
| A backup with the `backup` role logs a denial | Fixed: that role may read the settings | `monitor_sees_no_key_and_backup_holds_history_but_changes_no_row` |
| Denials of `top` and `verify` name no action | Fixed | `administrative_and_denied_calls_are_logged_with_their_caller_and_no_value` |
| Large `Watch` messages wait for ever beside used-up watches | [Fixed](watches-exceed-memory.md): messages have their own budget, and a timeout | `watches/calls_share_the_limit_on_watches` |
| A consumer's start and its acknowledgements have no audit line | Fixed. The line omits the shard and the position, so a client adds one of each kind in 10 s | `administrative_and_denied_calls_…` |
| Two deletions whose prefixes share 256 bytes give one audit line | Fixed: a key or an action that is cut gets 128 bits of its SHA-256 digest | The same, and `actions_that_differ_only_in_their_omitted_parts_get_two_lines` |
| A denial hides a later success with the same text | [Fixed](denials-suppress-audit-lines.md) | `denials_hide_no_allowed_call` |
| A connection outlasts an intermediate authority | [Fixed](expired-authority-stays-trusted.md) | `verification_holds_only_until_the_expiry_of_an_intermediate_authority` |
| A node ignores a list with its own certificate, or accepts an older list | [Fixed](second-revocation-list-is-ignored.md) | `list_that_names_the_own_certificate_applies`, `every_list_of_an_authority_applies_…` |
| `GetFeedStatus` takes reserved subscriptions, and memory for each region | Fixed: all such calls share [one owner](one-consumer-locks-out-named-feeds.md), and one account for their regions | `limits/hung_consumer_blocks_no_successor`, for the memory |
| A self-made scan token replays the changes of all keys | [Fixed](oversized-checkpoint-hangs-store.md): only its position is used | None |
| A multi-key get's response exceeds 64 MiB through absent keys | Fixed: it gets `too_large`. Counting absent keys toward the 32 MiB would refuse 10,000 of the longest, which work | `limits/every_call_at_its_limits` |
| `status` and the members' metrics name feeds to clients with prefixes | Fixed: they see only their own feeds and the holds. `disk_full` hides that name too (`disk_full_names_only_a_feed_that_the_caller_may_see`) | `client_with_prefixes_learns_only_the_names_of_its_own_feeds` |
| No test calls `Admin` or `AcknowledgeFeed` with each role | Refuted as a bug: every method of the descriptors is denied to each lower role | `every_operator_method_needs_the_admin_role`, `named_feeds_and_prefix_deletion_need_their_roles` |
| An event loop's limit of 1 ms does not hold | Fixed: tokio does not poll the loop while a task keeps yielding, so a timer now wakes it. The limit is 1 to 2 ms, and a busy loop resets that timer about once in this time. An idle worker wakes 20 times a second instead of 10 | `task_that_is_always_runnable_does_not_hold_up_a_batch` |
| A Kafka consumer closes a period without a new partition | [Fixed](kafka-sink-stops-or-succeeds-wrongly.md): a resolved record has `partition_count` | See there |
| A redirect to `http://` | [Fixed](bucket-client-assumptions.md) | `change_log/bucket_responses_are_not_misread` |
| A proxy's 404 ends a log early | [Fixed](bucket-client-assumptions.md) | The same |
| S3 gives 403 for an absent object without `s3:ListBucket` | [The manual](../../docs/backups.md) lists the permission. A 403 cannot be taken for an absent object, since that would end a log early | None |
| The search for a damaged table copies intact ones | [Fixed](failed-sync-in-ingestion.md) | None |
| An ingestion needs hard links | [Fixed](failed-sync-in-ingestion.md) | `io_errors` |
| Unfinished tables hold the space that the open waits for | [Fixed](failed-sync-in-ingestion.md) | None |
| Two authorities of one name refuse each other's certificates | [Fixed](second-revocation-list-is-ignored.md), and [in `cert revoke`](revocation-list-without-issuer.md) | `two_keys_of_one_name_keep_their_own_lists_in_one_file` |
| `cert` renames a file before it syncs it | Fixed | `operations/certificate_files_are_synced` |
| The Kafka sink hangs at a record above `queue.buffering.max.kbytes` | [Fixed](kafka-sink-stops-or-succeeds-wrongly.md) | See there |
| The scrub reads no filter block | Fixed in 2978cbe9, except for a filter's top-level index, which is a known issue | `verification_finds_a_flipped_bit_in_a_filter_or_the_properties` |
