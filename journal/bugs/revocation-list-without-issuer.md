# A `ca.crl` without an authority's list revived its certificates

**Found by** a model's review of the [fix for several lists](second-revocation-list-is-ignored.md).

**How it showed.** By reading, and then in a unit test. During the replacement of an authority, the first `cert revoke` of the new one writes a `ca.crl` with only its own list. Copied
to the nodes, it made the old authority's revoked certificates valid again. So did a deleted file.

**Cause.** A reload kept a loaded list only in place of an older one of the same issuer. And `cert revoke` took every list with its authority's name as its own, so it moved
the serial numbers of another key of that name under its own key ID.

**Fix.** A running process keeps every list that a new file lacks, with a warning, until that authority leaves `ca.crt`. `cert revoke` compares key IDs. The manual's
replacement now copies the old list to the new authority.

**Rejected.** Refusing such a file. Its new revocations would not apply either.

A node now [keeps them across a restart](restart-revives-revoked-certificate.md) too. A restarted client knows only its files.

**Tests.** `file_without_the_list_of_a_trusted_authority_revives_nothing` and `two_keys_of_one_name_keep_their_own_lists_in_one_file`.
