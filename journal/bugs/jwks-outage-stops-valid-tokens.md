# A failing JWKS server stopped clients with valid tokens

**Found by:** the [independent check](../independent-check.md), before the release of OAUTHBEARER.

**Symptom:** While a server sent its keys at 16 bytes per second, a broker accepted no token for 30 s, although it had the key of most. And a token with a newly published key
got an authentication error if the broker's fetch failed, which the Java client passes to the application instead of retrying.

**Cause:** The timeouts bounded the connection and each read, but neither the whole fetch nor its DNS lookup. After a failed fetch the library returns the previous keys,
so the new key seemed not to exist.

**Fix:** A fetch has one deadline. A token that matches no key after a failed fetch closes the connection, as it does before the first fetch.

**Test:** `JwksTokenVerifierTest.abandonsFetchWhoseResponseNeverEnds` and `reportsOutageForUnknownKeyThatCannotBeFetched`
