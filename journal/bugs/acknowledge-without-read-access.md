# A certificate acknowledged a feed whose keys it may not read

**Found by.** A model's independent test of the documented limits.

**Symptom.** `read-only --prefix tenant/ --feed billing` could not consume a feed of `charge/`, but moved its checkpoint.

**Cause.** Only a consumer's start carried the caller's ranges to the placement service, which alone knows the feed's keys.
Acknowledgements and progress reports were checked by name.

**Fix.** All three requests carry the ranges, which the receiving node sets, and pass one check in the placement leader. A
feed that is created again before the entry applies has none of the old sessions, so the check need not be in the log.

**Options.** Looking the feed up before each acknowledgement costs a round trip, and the `Direct` service authorizes requests
without waiting.

**Test.** `named_feeds_and_prefix_deletion_need_their_roles`, for the command and for gRPC.
