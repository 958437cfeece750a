# A restore elsewhere deleted the objects of its backup

**Found by** a model-run test that followed the manual.

**Symptom.** After the restored cluster had deleted a topic, the backup's bucket lacked that topic's objects, and a later restore from it lost their records.

**Cause.** The manual pointed the restored cluster at the backup's only copy of the bucket. A copy under another name has no owner, so the cluster claims it.

**Fix.** The step now asks for a new copy, and says why. No code changed: a bucket that is moved must stay writable, and looks the same.

**Test.** None in the build. The finder's control, which uses a second copy, keeps the backup intact.
