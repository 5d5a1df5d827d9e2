# A backup's hold made the cluster `degraded`

A model's independent test of the backup tools found it. Five minutes after `backup --keep-history`, `status` reported a late feed, and the alert for late
consumers would have fired all day. A hold is a named feed without a consumer, and the summary took the maximum over all feeds. An expired hold also
counted as a failed feed. The summary and the status page now leave holds out. One that keeps a disk full is still named.

Test: `hold_is_neither_a_late_nor_a_failed_feed`.
