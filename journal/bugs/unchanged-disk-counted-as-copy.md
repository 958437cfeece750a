# An unchanged volume could count as a copy

**Found by** a model-run review of [disk fingerprints](../disk-fingerprints.md), and shown in the simulator and in unit tests. No real devices were tried.

**Symptom.** After a power loss, partitions whose replicas were all affected waited for `confirm-stopped`. A broker that could not read a part of sysfs did not start.

**Cause.** A broker listed its devices only at its start, so it missed an online move to other devices. It also compared identifiers of different types, of which a kernel or driver chooses one.

**Fix.** The broker lists its devices every 5 minutes, and stores a change. Different types of identifiers, and an unreadable sysfs, prove nothing.

**Cost.** A clone that is attached through another type of driver goes unnoticed in elections.

**Tests.** `CopiedDiskTest.needsNoConfirmationIfAllDevicesWereReplacedUnderRunningBrokers`, `DiskFingerprintTest` and `BlockDevicesTest.findsNoIdIfLowerDeviceHasDisappeared`.
