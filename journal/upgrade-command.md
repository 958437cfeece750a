# The upgrade command

**Problem.** An upgrade was `rolling-restart` with another release. It could not tell which nodes were done, began upgrades that it could not finish,
and continued after a node had returned with the wrong release. None of the alternatives below was built.

## Decisions

- **The target is the command's own release.** It knows its levels without a manifest, and a rollback is the previous release's command.
  Replacing a later release needs `--rollback`, so an outdated copy of the command downgrades nothing.
- **The nodes' answers are the progress.** A progress file ties the upgrade to one machine, and is wrong after a restart by other means. The release in a
  broker's registration would be a new stored format, would omit the controllers, and would describe a process that may be gone. The [probe of the stop check](stop-check.md) carries it instead.
- **It decorates the restarter of `RollingRestart`.** The order, the batches and the waits exist once. `UpgradeMonitor` runs before the stop check, never between it and the stop.
- **A process is identified by its start time.** That exposes a crash loop behind `Restart=on-failure`, and a restart command that returns early. A random id would have changed every simulator seed's schedule.
- **One broker of each cell.** A broker's load moves within its cell. A whole rack at once is safe for the data, but adds half to the load of the rest.
  The number of steps is about the cell size, whatever the size of the cluster.
- **Inactive nodes.** An upgrade refuses to begin, because they would block the level. A rollback restarts them first and together: they are probably what failed.

A hook for systemd or Kubernetes cannot veto a stop, so the manual recommends `--restart-command`, and offers `safe-to-stop --wait` second.

## Runs of the manual

A model ran these once each, on eight cores of a machine with a load average of about 70 on 32. "0.7.0" was 0.6.0 built with levels 6 to 7 and no changed message.

| Run | Result |
|---|---|
| fe1d4cc6 with 6 brokers and 20,000 records: full stop to 0.6.0, back, forward again, level 6 | Every record after each change of release. The group's offsets were intact at the end |
| The same cluster to 0.7.0 and level 7, under kcat with idempotence | No failed send, 37,389 records each once. A rollback was then refused |
| 0.6.0 with 24 brokers in two cells, under kcat: an upgrade interrupted at 8 of 27 nodes, a rollback, another interruption, a resumption, level 7 | No failed send, 62,990 records each once. The rollback took 21 s, and the resumption 49 s for 25 nodes in 15 steps |

Not measured: 400 brokers, and the clients' stall at each step.
