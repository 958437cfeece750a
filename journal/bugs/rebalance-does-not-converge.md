# `rebalance` could plan without end, or plan moves on every repetition

**Found by** a model-run test of the planner with random layouts.

**Symptom.** The planner looped on some layouts. Of 600, another 15 needed a second run, and 4 of those still moved replicas in the ninth.

**Cause.** A whole copyset could overshoot a broker's share by exactly its former excess, and then move back. The steps for cells, replicas and leaders also ran once each, although each can undo another.

**Fix.** Each transfer reduces the excess. A plan repeats the steps until they change nothing. If they keep undoing each other, it takes the most even of their layouts.

**Cost.** Planning runs at least two passes.

**Test.** `MovePlannerTest.plansNoMoveOnItsOwnResultForRandomLayouts`.
