# A second revocation list of one authority was ignored

**Found by.** A model's independent review of the assumptions about libraries.

**How it showed.** With two appended lists, the certificate in the second was counted in `torpor_revoked_certificates`, and still
wrote.

**Cause.** webpki uses the first list of an issuer's name.

**Fix.** Torpor's verifier checks every certificate of a chain against the union of all lists, by issuer, key ID and serial number. A
list with an invalid signature is refused when it is loaded. Three leads have the same fix: two authorities of one name no longer
refuse each other's certificates, a running process keeps the newer list when it gets an older one, and a list applies even if it names
the process's own certificate. The files of `torpor cert` are now synced before their rename.

**Other options.** Passing only the newest list to webpki fails for two copies of an authority that have revoked different
certificates. A check after the handshake sends no TLS alert, so the client would report an outage.

**Test.** `every_list_of_an_authority_applies_and_an_older_file_revives_nothing`, `two_keys_of_one_name_keep_their_own_lists_in_one_file`,
`list_that_names_the_own_certificate_applies` and `operations/certificate_files_are_synced`.
