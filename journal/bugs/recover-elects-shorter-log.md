# `recover` elected a log of 100 records over a running one of 1,900

**Found by** a model-run test of the operator's tools.

**Symptom** The leader's disk failed while a new disk was being filled. `recover` elected the third replica, which had long been down, and the half-copied one never rejoined.

**Cause** Logs were ordered by their caught-up epoch, which a log that is being copied does not have yet.

**Fix** Among incomplete logs, one that reaches the highest known high watermark comes first. Then the later of the caught-up epoch and the last batch's epoch decides, and then the end offset.
A half-copied log that loses saves its diverged records like any other.

**Cost** None.

**Test** `ElectionEvidenceTest.operatorElectsHalfCopiedLogThatHasMoreRecordsThanOutdatedOne`
