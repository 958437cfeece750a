# ApiVersions escaped the request quota

**Found by** a model-run test.

**Symptom.** A user with `request_percentage=1` took about half of the event loop by repeating ApiVersions.

**Cause.** ApiVersions and the SASL APIs were never throttled, also after the authentication.

**Fix.** The exemption is gone. A connection has no request quota until it has authenticated.

**Cost.** A client above its quota waits up to 1 s for each step of a re-authentication, and after its first ApiVersions on a listener without SASL. Those responses do not report the throttle.

**Test.** `RateQuotaTest.throttlesApiVersions`.
