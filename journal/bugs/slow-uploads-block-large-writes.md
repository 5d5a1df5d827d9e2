# A few slow uploads blocked every large write of the Rust and Python clients

**Found by** a model's independent test of the new limit on `Direct` messages, which had caused it.

**How it showed.** Ten connections to each store uploaded 8 MiB at 32 KiB/s. Each put of 1 MiB from another client ended with `outcome_unknown`, although
the stores held under 20 MiB of the uploads.

**Cause.** A message was charged with its declared length at its first byte.

**Fix.** The buffer and its charge start at 64 KiB, and grow by half as the bytes arrive. Each step waits until the whole message would fit. So the message
that grew last can always complete.

**Rejected.** Charging each step by itself. Partial messages could then fill the budget, and wait for each other until their timeout.

**Cost.** Growth copies a large message up to twice more. Uploads whose bytes have really arrived can still fill the budget.

**Test.** `partial_messages_hold_only_their_share_and_all_complete` in `message_reader.rs`.
