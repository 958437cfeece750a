# ACLs were not enforced after a reload of ssl.client.auth

**Found by** a model-run stress test.

**Symptom** Brokers required certificates after the reload, but let every principal do everything until their next start.

**Cause** Whether ACLs apply was decided once, at start-up.

**Fix** A reload that makes a running listener authenticate starts the enforcement. It takes `super.users` and the mapping rules from the
same file, or it would lock out the administrator. A listener that is only in the file does not count. Deferring the key to the next start
was rejected, since the listener would be weaker than its file states. The reloader now also notices files that change while the node
recovers.

**Cost** None.

**Test** `TlsReloadTest.enforcesAclsOnceListenerAuthenticatesClients`
