# If the first wave's node freezes, all other ranks start at once and can get `EIO`

Case: `frozen-first-wave-starts-all`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of [waves](../waves.md).

**How it shows.** Six nodes have 60 readers each, who all want different files. The first wave is one node, which is the root node too, and it freezes for 20 s.
The other five started together, and had 128 and 168 errors in two runs. With no fault, or with that node's cache process killed, they had none.

**Cause.** A wave that wanted nothing looked like one in step, so the next was the rest of the job.

**Fix.** Before it starts the rest, the root asks which nodes answer. If none of the wave's does, the next wave is of the same size, and begins at the first node that answers.
It does not ask after a first wave that it has seen to load in step, so such a launch takes as long as before. Any other waits once for that survey.

**A second cause.** That alone mended the script, which gives `--storage-ops`, but not the simulation. The new root guessed storage's rate before its watch, when it had timed nothing, and followed a wave of one node with one of 33.
It now guesses after the watch, and that wave has two nodes. With no fault, the three simulated ensembles take 42.6, 64.2 and 41.9 s, against 42.7, 64.3 and 42.2.

**Test.** `TestAWaveThatFreezesIsNotTakenToBeInStep`, seen to fail without either change. The script had 171 errors before, and none in three runs after.
