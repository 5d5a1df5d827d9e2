# Billing aborted while its key file was being replaced

**Found by.** A model's independent test of the clients.

**How it showed.** A reconnect ended with SIGABRT.

**Cause.** gRPC aborts the process on an empty key.

**Fix.** With an empty file, that connection has no certificate. It fails, and the next one reads the files again.

**Test.** `test_empty_key_file_fails_the_call_and_not_the_process`.
