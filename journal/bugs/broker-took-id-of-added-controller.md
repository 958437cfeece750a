# A broker could take the id of an added controller

**Found by** a model's review of the code.

**Symptom.** A broker registered with a controller's `node.id`, if its `controller.quorum.voters` omitted that controller. Reports and commands that are keyed by node id then mix the two.

**Cause.** Only the broker checked its id, against its own file.

**Fix.** The active controller rejects the first registration of a voter's id. A broker that is already registered may still restart.

**Cost.** None.

**Test.** `OperationReportsTest.refusesBrokerWithIdOfControllerThatItsFileOmits`.
