# A changed password or a removed signing key ended no session

**Found by** a model's review of the manual.

**Symptom.** A client with a leaked password kept its connections for ever after the password's change. One with a token of a removed key kept them until the token's expiry, which a stolen key can choose.

**Cause.** Only a deleted credential closed connections, and the JWKS was fetched only for a new token.

**Fix.** Both expire the session, so its next request closes the connection. A listener with token sessions compares their keys with the issuer's each second, and fetches those when the refresh is due.
A session remembers the thumbprints of all keys that match its token's header, because an issuer can reuse or omit key ids.
Closing at once was rejected: a user who changes its own password would lose the response, and fail the retry.
A valid key set without a usable key also expires the sessions, because that is how an issuer revokes its last key. Any other response is a failed fetch (`JwksTokenVerifierTest.removesKeysOnlyForValidKeySet`).

**Cost.** Unlike with Kafka, a client with the old password fails at once, so a rotation without an outage needs a second user. Setting the same password again changes the salt, and makes its clients reconnect.
A cut-off broker [keeps its last users](../remaining-limits.md#the-other-limits).

**Tests.** `ClientSecurityTest.endsSessionOfChangedPasswordAfterAnsweringTheChange`, `keepsProducingIfSamePasswordIsSetAgain` and `OAuthTest.endsOnlyTheSessionsOfRemovedKey`.
