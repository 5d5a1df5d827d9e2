# A revoked certificate wrote after its authority was signed again

**Found by** a model's review of the assumptions about libraries. It is a regression of 0.4.0.

**How it showed.** OpenSSL signed `ca.crt` again with the same key and name, and derived another key identifier than rcgen. webpki
builds a chain by name and signature, so the earlier certificates stayed valid. But no new list applied to them, and `cert revoke` reported success.

**Cause.** Lists were matched to certificates and to authorities by name and key identifier, which are only labels. The same cause had three more effects: a
reload took the authority for a removed one, and dropped its list if the new file lacked it. The lists of an intermediate authority had the same hole. And `cert revoke`
accepted the certificate of another key with the same name.

**Fix.** An authority is its public key. A list belongs to the keys that verify its signature, and applies to every certificate that one of them has signed. A
list whose signer is not in `ca.crt` applies to every issuer of its name, since it can only take rights away.

**Rejected.** Matching by name alone: two keys of one name with sequential serial numbers would revoke each other's certificates. Taking the issuer's key from the presented
chain: the peer chooses it, and one ECDSA signature verifies under several keys.

**Tests.** `lists_apply_after_their_authority_is_signed_again` and `serial_of_another_key_with_the_same_name_is_not_revoked`.
