# Stopped brokers stayed witnesses of a small cluster

**Found by** a model-run test of the control plane, from the code.

**Symptom.** After three of six brokers had stopped, all six remained witnesses, so a bare majority of the controllers could not elect.

**Cause.** `WitnessSelector` took the largest possible set, and counted stopped witnesses toward its size.

**Fix.** It prefers the largest set of at least three live brokers that keeps the limit per rack or host.

**Cost.** In a cluster without spare brokers, a fencing and the return each cause one more metadata entry.

**Test.** `WitnessSelectorTest.dropsStoppedWitnessesIfLiveBrokersFormSmallerSet`.
