# A log level disabled the audit log

**Found by** a model's review of the manual.

**Symptom.** `QUORUMLOG_LOG_LEVEL=WARN`, or a client's change of a logger, ended all audit lines. A token whose unknown key could not be fetched was refused without one.

**Cause.** The audit logger inherited its level, and the admin API could set it. The path that closes the connection without an error logged no denial.

**Fix.** The logger has its own default, and the API refuses a level above `INFO` for it. That path logs a denial.

**Cost.** A request that raises the levels of all loggers by name is refused. A crash still loses the queued lines: only a synchronous write before each change would keep them, and a stalled output would then block the broker.

**Tests.** `AuditLogTest` and `OAuthTest.endsOnlyTheSessionsOfRemovedKey`.
