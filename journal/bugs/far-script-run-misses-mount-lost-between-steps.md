# After `start`, a script's `run` on another node misses a mount that is lost between its steps
Case: `far-script-run-misses-mount-lost-between-steps`. Group: `verdict`. Status: fixed.

**Found by** the developer (a model) who fixed [`verdict-far-script-run-misses-lost-mount`](verdict-far-script-run-misses-lost-mount.md), of which it is the rest.

**How it shows.** The later step finds no input, and the `run` exits 0. One run; the control fails as it should.

**Cause.** The node looks for ranks once, at the loss, and a rank that is not wrapped never tells it of itself. A script's `run` asks all hosts at its end only on the launcher's machine.

**Fixes to try.** Neither was built. To ask from every node costs tasks times hosts in a task farm, until the launcher can answer one host. To fail every live `run` at a loss would fail a farm's tasks on healthy nodes.

**Fix.** A host that is up without its mount now fails every such `run`, which [shares the launcher's checks](../scripts.md). So a farm's tasks on healthy nodes fail too: the job has failed.

**Test.** `TestAScriptsRunOnAnyNodeFailsForAHostThatIsUpWithoutItsMount`. The case's script was right in its one run afterwards.
