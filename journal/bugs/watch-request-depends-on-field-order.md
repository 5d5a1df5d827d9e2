# A `WatchRequest` depended on the order of its fields

**Found by** a model's independent test of the assumptions about formats.

**How it showed.** A message above 512 bytes that encoded `add_prefixes` before `remove_prefixes` left none of its 60 watches, without an error.

**Cause.** A large message is decoded and applied in parts of 512 bytes, which were cut in the order of its encoding. Protocol Buffers allow any order.

**Fix.** The parts hold field 1 first, in a pass of its own over the encoded message. Decoding it whole would take twenty times its size.

**Test.** `removals_precede_additions_that_were_encoded_first`.
