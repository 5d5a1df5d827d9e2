# Closing a Python client left a feed running

**Found by.** A model's independent test of the clients.

**How it showed.** By reading: a call that began before a certificate renewal outlasted `close()`.

**Cause.** The renewal replaced the list of channels.

**Fix.** The client keeps a weak set of all channels, and closes each.

**Test.** `test_close_ends_a_feed_on_replaced_credentials`.
