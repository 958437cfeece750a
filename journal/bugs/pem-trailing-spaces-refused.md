# A PEM key store with trailing spaces was refused

**Found by** a model-run test that followed the manual.

**Symptom.** The node did not start, although OpenSSL reads the file. The message named no file.

**Cause.** Netty's parser allows only line breaks in a PEM body, and parses a stream whose name it does not know.

**Fix.** `TlsContext` strips trailing spaces and tabs, and every load error names the listener's store files.

**Cost.** None.

**Test.** `TlsReloadTest.loadsPemFileWithTrailingSpacesAndNamesInvalidFile`.
