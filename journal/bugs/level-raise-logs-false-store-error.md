# Raising the feature level logs a false error about the object store (open)

**Found by** a model-run test of an upgrade from 0.8.0 with a tier, in both of its runs.

**Symptom.** One broker logs once that it "does not change the object store ..., because most brokers report no object store or another one", although all have the same settings. Evictions continue.

**Cause.** Brokers report their locations only from level 9. `StoreLocation` cannot tell a broker that has not reported yet from one without a store.

**Fix.** None was tried. The error could wait until the others have had time to report.

**Test.** `TierUpgradeLogTest`, expected to fail.
