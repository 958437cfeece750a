# `CertificateReloadTest` failed now and then

**Found by** one run of the CI.

**Cause.** Since each listener is reloaded separately, the test could see the new expiry of `INTERNAL`, and connect to `SASL_SSL` just before that listener's reload.

**Fix.** It waits for that listener's expiry too. Its assertions are unchanged.
