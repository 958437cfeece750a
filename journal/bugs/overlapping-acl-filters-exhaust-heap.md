# Overlapping DeleteAcls filters multiplied the memory of a request

**Found by** reading the code, as a lead of a model-run stress test.

**Symptom** Not seen on a cluster. Every filter listed all its matches, so thousands of wildcard filters held thousands of copies of all
ACLs.

**Cause** The matches of a request had no limit.

**Fix** Beyond 10,000 repeated matches, the remaining filters get `POLICY_VIOLATION`.

**Cost** None for filters that do not overlap.

**Test** `AclApisTest`
