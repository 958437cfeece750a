# Audit lines were dropped silently

**Found by** a model-run security test.

**Symptom.** One DeleteAcls filter that matched 60,000 ACLs lost 32 to 74% of its lines on busy cores. A request that changed 65 log levels logged 64.

**Cause.** Logback's queue of 8,192 events drops `INFO` lines without a trace. The fields of one line were truncated.

**Fix.** `QueuedAppender` bounds its queue by bytes, and lets audit lines and warnings take a 32nd of the heap. It counts what it drops, and logs that once the output has caught up. Log levels take as many lines as they need.

**Cost.** A line is formatted by the thread that logs it. A broker with 0.5 GiB still drops lines beyond about 15,000 at once, but says so.

**Tests.** `QueuedAppenderTest`, and `AuditLogTest.logsEveryLevelOfLargeRequest`.
