# `--auto-ack` did not acknowledge the changes just before a gap

A model that worked on the bulk commands saw `lost_write_is_reported_and_feeds_pass_the_gap_only_by_a_rescan` fail once on busy
cores: the feed repeated a transaction after the gap was accepted.

The cause is from reading the code. Acknowledgements are 200 ms apart, and only a regular end sent a last one. A feed that ends at a
gap now sends it too. A repetition breaks no promise, so relaxing the test was the other option, but the consumer always resumes
from that checkpoint. The cost is one request. The test above covers it, if the feed's last two batches are less than 200 ms apart.
