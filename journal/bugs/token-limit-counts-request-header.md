# A valid token just below 16 KiB was refused

**Found by** a model-run test.

**Symptom.** A token of 16,377 bytes got a closed connection.

**Cause.** The limit of 16 KiB applied to the whole request.

**Fix.** It applies to the token, whose refusal names it. A request before authentication may have 18 KiB.

**Cost.** Up to 2 KiB more for an unauthenticated connection.

**Test.** `OAuthTest.appliesSizeLimitToTokenAlone`.
