# One unusable key in the JWKS kept removed keys valid

**Found by** a model-run security test.

**Symptom.** With an encryption key on the curve `BP-256` in the set, every fetch counted as an outage: new keys were unknown, and removed ones stayed valid.
Siblings: one failed fetch kept a removed key for another hour, a token waited 5.7 s behind two hung fetches, RSA keys of 1,024 bits were accepted, and the types `JOSE` and `application/jwt` were refused.

**Cause.** The library's parser rejects the whole set for one key, and its chain of caches counts the fallback to old keys as a refresh.

**Fix.** `JwksCache` replaces that chain. It parses each key by itself, and only a successful fetch renews the keys. A failed refresh is repeated after ten times its duration.
The first version applied that backoff to unknown keys too, and a later test found that one timed-out first fetch then refused all logins for 30 s.
A refresh in the background was not built: the first token after a quiet hour would be checked against outdated keys.

**Cost.** While the URL hangs and the keys are outdated, tokens wait during 3 of every 33 s, instead of once an hour.

**Tests.** `JwksTokenVerifierTest`: `rotatesKeysBesideUnusableOnes`, `retriesFailedFetchBeforeNextRefreshInterval` and `acceptsAnyTypeButNoShortRsaKey`.
