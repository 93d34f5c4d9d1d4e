# After `start`, a `run` whose node lost its supervisor exited 0
Case: `start-step-exits-0-after-lost-mount`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A rank found no files, and the script went on.

**Cause.** A host that was lost under ranks was judged only by `stop`.

**Fix.** Hosts say when they get and lose a `run`'s ranks. At its end, one that has not said so is polled, and then asked afresh. If it cannot answer, that `run` fails.

**Cost.** Two more lines from each host of a step. A `run` whose command is no launcher polls all hosts twice, which by calculation takes up to 0.5 s at 9,600 nodes.

**Test.** `TestARunOnAStartedCacheFailsForAMountThatIsLostUnderItsRanks`, which failed without the fix. The case was right in 5 of 5 runs.
