# Wrong assumptions about the bucket's client

**Found by** a model's independent check of the assumptions about libraries. It showed the first two, and read the others.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An upload of over 120 s started again for ever | The timeout covered the whole request. A job also had only 10 minutes | A request fails only after 120 s of silence |
| No bucket opened without system certificates, as in the container image | The TLS verifier needs one, even for `http://` | `http://` needs none, the error names the cause, and the image has them |
| A redirect could send data and the session token to `http://` | `AllowHttp` was always set | It is set only for an `http://` endpoint |
| A proxy's 404 could end a log early | Each 404 without `NoSuchBucket` was an absent object | Only `NoSuchKey` is |
| Stores without `s3:ListBucket` get 403 for an absent object | The manual listed no permissions | It does |

The library's read timeout starts with the request, so it limits an upload's whole time too, and its request bodies show no progress. So uploads above 64 KiB use
a second client, which passes the body in blocks. The last megabytes then wait unobserved in the kernel, so the timeout is extended by their time at the observed rate, or at 8 KiB/s.
A timeout by size alone would have waited for hours on a server that never answers. The kernel ends a dead connection after 30 s.

**Tests.** `upload_outlasts_the_timeout_only_while_it_moves`, and `tests/processes/change_log/bucket_responses_are_not_misread.py`. The image was not built.
