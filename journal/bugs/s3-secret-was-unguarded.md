# The S3 secret key was accepted on the command line, and a session token was logged

**Found by** a model-run security test.

**Symptom.** A broker started with `--set remote.log.s3.secret.access.key=...`, or with that key in a file of mode 0644. With the root logger at `DEBUG`, the log had `AWS_SESSION_TOKEN`.

**Cause.** `NodeConfigFiles.isSecretKey` skipped every key without `ssl.` or `sasl.` to load fewer classes, and so missed the later setting. The SDK's signer logs each canonical request.

**Fix.** Only a setting's declaration decides. The signer's loggers have no appender.

**Cost.** A start loads the settings classes of both roles; that was not measured. A broker with the key in a world-readable file no longer starts.

**Tests.** `NodeConfigFilesTest` runs over all declared secrets, and `LoggingConfiguratorTest`.
