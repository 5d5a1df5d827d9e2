# The Python client adopted half-replaced TLS files

**Found by.** A model's independent test of the clients.

**How it showed.** At a failover during a renewal, a mismatched key failed every request, and an empty one aborted the
process inside gRPC.

**Cause.** Changed files were passed to gRPC unchecked.

**Fix.** The `ssl` module loads them first. Invalid files are ignored at a reload, and raise `ValueError` in the
constructor.

**Test.** `test_renewed_rights_apply_after_a_refusal_and_invalid_files_are_ignored`.
