# Running in containers and on hardened machines

## The findings

| Condition | Result at 0d59a36 |
|---|---|
| Brokers restart in turn on new IP addresses, 5 s after each reports ready | Writes stalled for 31 to 39 s; Kafka's for 2 to 6 s |
| A volume that belongs to root and is writable by the group | No start |
| A secret of mode 0440 | No start |
| A `noexec` temporary directory | Every zstd and snappy write failed, without a log line |

All earlier tests ran as one user, on literal addresses, with an ordinary `/tmp`. Against that commit, `DeploymentTest` fails for the
secret, for `noexec` and for readiness. Its memory case passes there too.

## Changing addresses

Two faults added up. The JVM caches a lookup for 30 s, so the peers dialed the old address. And "ready" meant unfenced, which needs only the
broker's own connections to the controllers, so the next broker was stopped while this one was in no ISR.

The cache now lasts 1 s, for failed lookups too. No cache at all was rejected: a lost peer is dialed many times a second, by every broker.

Readiness waits for the replication links and for every ISR, but only after a start or a fencing. Applying that test at all times would take a
serving broker out of a load balancer whenever one of its replicas lags. Partitions without a leader are left out, or a cluster that starts
its nodes one by one would never get its first ready broker.

## Files

The node tried to remove the group's permissions from its data directory, which only the owner may do. It now keeps them if it must, and a
umask closes its own files to other users. A secret may be readable by its group.

The compression libraries unpack native code into the temporary directory. Unpacking it into `lib/` at build time would avoid the question, but
ties the archive to one processor architecture. The node tests whether a file there can be executable, and otherwise uses its data directory.

## Memory

With the JVM's limits derived from 512 MiB, a broker that stored and served 600 MB on 1,500 partitions peaked at 243 MiB of resident memory
(one run). The limit was given with `-XX:MaxRAM`. No cgroup enforced it, and no container engine was available.

## The node's class path

A broker ran from the class path of the command line, with the load generator and the fault injector on it. It now runs from the jar of `node`,
whose manifest names its dependencies. The difficulty was the AOT cache: it is valid only for a class path that starts with the one from which it
was recorded, and the training run used the launcher and the demo's clients in the nodes' process. Loading those through a child class loader
would have worked, but would make the server name a tool. The nodes of the training run now share a process of their own, driven over its
standard input.

That left the tools' classes out of the cache, and `cluster start-node` took 1.1 s with the nodes' cache (three runs, on a busy machine). The
training command now records a second cache of itself. With it the command used 0.7 s of user CPU time, against 0.9 s with the nodes' cache
and 1.2 to 1.4 s with none (three runs each). The price is a longer build and 57 MB.

## The page's instructions

docs/containers.md and the systemd unit had never been run. No container engine or image registry was available, so their parts were run separately, at
facb5b76 and shortly before, on a Debian 12 directory from `debootstrap`.

| Part | How | Result |
|---|---|---|
| The unit | `systemd-analyze verify`, then installation.md's commands without the AOT cache, under systemd 252 in `systemd-nspawn` | Both roles served zstd and snappy, restarted after SIGKILL, read the `.env` file and stopped with status 0. `LimitNOFILE` was capped at the host's 20,000 |
| The Dockerfile's `RUN` | In a chroot with a `jlink` image of Temurin 25 that has no compiler, then copied through `tar` as a layer is | The nodes used the AOT cache |
| The entry point and the pod settings | Six nodes, each as process 1 in its own namespaces: user 1000, a read-only root and `/tmp`, a root-owned volume with `lost+found` and group 2000, a secret of mode 0440 behind symbolic links, a private `/dev/shm`, `-XX:MaxRAM=512m` | All became ready, and exited with 0 on SIGTERM |
| NAT and a rolling update | Clients in another network, through DNAT to an `OUTSIDE` listener. Each node was replaced on a new address once the last was ready, and one was then killed | 45,336 records: no failed send, none missing or duplicated. The longest gap between acknowledgements was 2.5 s, on an overloaded machine |

A memory limit needs a cgroup, for which a virtual machine was tried. KVM printed nothing, and under emulation `create-secret` alone took 125 s, so that was abandoned.

One thing failed: in a chroot whose root is not a mount point, the JDK's `Files.getFileStore` throws "Mount point not found", and a broker does not start. A container's
root and its volumes are always mount points, so the trial got a bind mount. It was [fixed later](bugs/chroot-without-mount-point.md).
