# A restored copy of a broker voted as its original's witness

**Found by** a model's review of the code.

**Symptom.** In the simulator, a copy whose `controller.quorum.voters` still named the live controllers helped to elect a rolled-back controller, and a
committed entry was lost. A copy that had added a voter also made the original's only controller halt, with the advice to empty its directory.

**Cause.** A witness is known by its node id and cluster id, which a copy has too. It answers before it registers, because there may be no active controller.

**Fix.** The file `witness-addresses` has the broker's own address for each configured controller. A broker that would dial one of them from another
address reports lost data, and no voter set, until its registration has committed. A cluster whose controllers have moved too keeps its witnesses.

A copy that also advertises its original's address, or whose backup predates the file, is the same as a rollback of that witness's disk.

**Cost.** One write at a broker's first registration. If most witnesses change their address while no controller is active, the election needs one
controller more than a majority. If most controllers have also lost their data, it needs an answer from every witness.

**Test.** `WitnessTest.ignoresVoteOfRestoredCopyOfWitness`, `countsWitnessAtNewAddressOnceItHasCaughtUp` and
`AddressChangeTest.keepsSoleVoterThatObserverOfGrownCopyDials`.
