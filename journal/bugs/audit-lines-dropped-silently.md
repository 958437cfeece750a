# Audit lines were dropped silently

**Found by** a model-run security test.

**Symptom.** One DeleteAcls filter that matched 60,000 ACLs lost 32 to 74% of its lines on busy cores. A request that changed 65 log levels logged 64.

**Cause.** Logback's queue of 8,192 events drops `INFO` lines without a trace. The fields of one line were truncated.

**Fix.** `QueuedAppender` bounds its queue by bytes, and lets audit lines and warnings take a 32nd of the heap. It counts what it drops, and logs that once the output has caught up. Log levels take as many lines as they need.

**Cost.** A line is formatted by the thread that logs it. A broker with 0.5 GiB still drops lines beyond about 15,000 at once, but says so.

**Open.** A crash loses the queued lines (`keepsAuditLineAtCrashBehindStalledOutput` is expected to fail). Three ways were considered, and none built. Writing on the request's thread lets a stalled output stop the broker's event loop.
Holding the response until its line is written still loses the line of a change that is committed just before the crash, and a stalled output would block all administration.
Only a line of intent before the request is forwarded, or the principal in the metadata record, closes that gap. Both are a new format of the audit log.

**Tests.** `QueuedAppenderTest`, and `AuditLogTest.logsEveryLevelOfLargeRequest`.
