# Ed25519 and RSA-PSS keys in PEM stores were refused

**Found by** a lead of a model-run test of clients.

**Symptom.** The reload failed with "does not contain valid private key".

**Cause.** Netty's parser tries only RSA, DSA and EC.

**Fix.** `TlsContext` decodes these keys by the algorithm of their certificate.

**Cost.** None.

**Test.** `TlsReloadTest.reloadsPemKey`.
