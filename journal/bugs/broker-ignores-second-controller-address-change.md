# Running brokers did not follow a controller's second change of address

**Found by** a model-run test of the operator's tools.

**Symptom.** Two of three controllers changed their ports by configuration for the second time. All nodes were ready and `safe-to-stop` approved the third.
After its crash nobody was elected, because no witness was connected to the other two.

**Cause.** A node took a configured address that differs from the log's for an alias, and never replaced it. A change by configuration does not update the log.

**Fix.** A broker cannot tell an alias from an outdated address. After each unanswered attempt it alternates between the configured and the reported address,
until one answers. A controller replaces a configured address once the process there has advertised that same address, which proves that it is no alias.

**Cost.** A broker that needs an alias can spend one more connection attempt before it reaches a restarted controller.

**Test.** `AddressChangeTest.followsSecondMoveByConfiguration`, `followsSecondMoveOnVoterThatHasNotRestarted` and `ControllerAddressesTest`.
