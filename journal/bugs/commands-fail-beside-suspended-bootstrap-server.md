# Commands can fail while a bootstrap server accepts connections and does not answer (open)

**Found by** a model-run test of the operator's tools, with one of five brokers and its watchdog suspended.

**Symptom.** 3 of 104 dry runs with `--dir` failed after 50 s with "Timed out waiting for a node assignment". Others took up to 42 s instead of 3 s. None of 40 failed with the broker killed, and none of 40 with its watchdog running.

**Cause.** By one client's debug log, the admin client chooses the same bootstrap server again while it waits for ApiVersions. Its metadata call expires just before the check that would disconnect that node. `BootstrapCheck` assumes 10 s for each server.

**Fix.** None was tried in the product. `metadata.recovery.strategy=none` did not help the test's client. The check could create a new client after 10 s, or probe the servers in parallel. Until then, repeat the command, or name a running broker with `--bootstrap-server`.

**Test.** None: the failure depends on the client's random choice and on a race.
