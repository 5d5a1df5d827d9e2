# The status page and `top` made wrong statements

**Found by** a model's use of the page in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A region with 7,000 reads a second was neither hot nor listed | Only log entries counted, and a read wakes no region | The page also uses the samples of `top --by region` |
| Shell loops showed exactly 40 reads a second | A store kept 200 connections before anybody summed them by client | It sums its own first, and keeps 4,096 of other stores |
| "25.5K failed" at 750 failing requests | The figure counts tries | It says so. Stores cannot know which try is a request's last |
| A clock was "23 s ahead" after an outage | It was compared with the bound from before the outage | Clocks are compared only after 2 s of advancing timestamps |
| A long feed name hid two columns | It could not wrap | It wraps |
| "No conflicts." without any store | Only stores that had reported conflicts could be missing | It is unknown without a live store |
| A draining store was "up" | The status has no membership | The page also asks the leader for the node list |
| A cell's details stayed old | They were drawn only when the pointer entered | Each answer draws them |
| U+202E reversed the rest of a key | It is no control character | The page escapes the directional controls. The commands' output is unchanged, since programs read it |

**Cost.** While a page is open, one more request a second to each store, and one to the placement leader.

**Tests.** `region_that_is_only_read_is_hot_and_can_be_the_busiest`, `client_with_a_connection_for_each_request_is_counted_in_full`,
`outage_blames_no_clock_but_a_wrong_clock_is_reported_after_it`, `key_cannot_change_the_direction_of_its_text`,
`page_shows_a_region_that_is_only_read_and_a_drain`, `page_knows_no_conflicts_without_a_store`, and two browser tests in `tests/status_page`.
