# Races in the setup of expected failures

**Found by** a model's review, by reading. Since a script of an open bug must fail with its symptom, a failed setup fails CI. None was seen to fail.

| Script in `tests/processes/limits` | Risk | Change |
| --- | --- | --- |
| `other_program_takes_released_reserve` | A poll had to see a release that lasts for one short compaction | A preloaded `open` holds the compaction until the disks are filled |
| `paused_replays_of_large_keys_delay_a_replay` | The bug itself could exceed the call's deadline | That counts as the delay. Any other error fails |
| `feed_tries_three_stores_cut_from_stores` | The first store had to serve 3 s after the restarts | The feed starts again until it runs there. A failed put still fails: it has 10 s, at a store of the majority |
| `large_transaction_on_slow_peer_link` | Any error counted as the bug | Only `outcome_unknown` does |
| `light_scans_refused_beside_heavy_ones` | `bench` could exit with an error | None. It counts failed requests, and fails only in its setup before the load, or if a node or its feed ends |

Each then ran 20 times, six at once on three cores, with no other failure. The first missed its bug once, and the last six times, which CI accepts.
