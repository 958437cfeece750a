# A key store whose key did not match its certificate was reloaded

**Found by** a model-run stress test.

**Symptom** The nodes logged a successful reload, and every new TLS connection failed.

**Cause** The files were only parsed.

**Fix** `KeyStoreCheck` runs a handshake in memory, at start-up too. That also refuses a store without a private key. A reload does not
replace a valid certificate with an expired one. One that is not yet valid is accepted, because a refusal would not be retried.

**Cost** One handshake per TLS listener at each start and reload.

**Test** `TlsReloadTest.refusesKeyStoreThatCannotServeClients`
