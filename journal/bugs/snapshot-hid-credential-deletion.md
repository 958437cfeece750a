# A snapshot hid the deletion of a credential from its connections

**Found by** a model-run test of the clients.

**Symptom** A credential was deleted and created again while a broker was paused. The broker caught up from a snapshot, and kept serving the
connection of the old password.

**Cause** A connection was closed only if an applied image lacked its credential.

**Fix** A snapshot that changes a credential closes its connections. Telling a change from a deletion and a creation would need a further
stored field.

**Cost** A plain password change also closes connections on a broker that learns of it from a snapshot.

**Test** `RevocationTest.closesConnectionOnlyIfSnapshotMayHideDeletionOfItsCredential`
