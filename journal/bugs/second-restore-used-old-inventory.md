# A second restore used an inventory of the first

**Found by** a model-run test that followed the manual.

**Symptom.** An operator restored Tuesday's backup, and then Monday's, which had one broker less and a topic more. `build` succeeded, and at the start all brokers deleted that topic's restored logs.

**Cause.** `build` reads every inventory in its directory. That of the added broker was left from the first restore, and had the latest metadata.

**Fix.** `inventory` refuses a directory that has an image already. `build` refuses a broker's inventory that `--brokers` omits, which covers a directory that only collects copies. A controller's old inventory in such a directory still goes unnoticed.

**Test.** `RecoverMetadataCommandTest`.
