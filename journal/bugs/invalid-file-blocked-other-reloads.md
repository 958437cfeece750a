# One invalid TLS file blocked all reloads, and the store's keys had none

**Found by** a model's review of the code.

**Symptom.** While one listener's trust store was invalid, no other listener got its renewed certificate, and a removed cluster secret stayed valid. A broker used the object store's keys of its start until a restart.

**Cause.** `NetworkSecurity` replaced all its files or none. The S3 client had constant credentials.

**Fix.** Each listener, the secrets and the store's keys are reloaded and retried separately. ACLs are enabled only by a listener whose own reload has succeeded, because its clients would otherwise stay anonymous and be denied.
Keys that come with another endpoint, bucket or prefix wait for the restart.

**Cost.** An invalid file that several listeners share counts `config.reload_failed` once for each. Credentials from the environment cannot change in a running process.

**Tests.** `CertificateReloadTest.renewsCertificateAlthoughTrustStoreOfOtherListenerIsInvalid` and `StoreKeyReloadTest`.
