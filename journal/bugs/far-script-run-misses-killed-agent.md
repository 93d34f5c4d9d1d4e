# After start, a script's run on another node exits 0 though its rank lost all input when that node's agent was killed
Case: `far-script-run-misses-killed-agent`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A wrong answer that e73ba531 leaves; 8ddf5a4e has it too. **Promise.** M8.

**Trigger.** That of `verdict-far-script-run-misses-lost-mount` under `salloc`, but the agent on n3 gets SIGKILL, as from the OOM killer, while the rank runs.

**How it shows.** The rank finds 0 of 3 files, the `run` exits 0, and a script with no `stop` completes. 3 of 3; the same `run` on the launcher's node fails, 3 of 3. A later `stop` does exit 1.

**Cause.** Only a living supervisor looks for unwrapped ranks. The launcher learns "lost touch with n3", but the far `run` does not ask. By the code, `failRunningRanks` and `sitemount.go` also pass no runs to `failJob`.

**A fix to try.** At its end, let a far script's `run` ask the launcher alone whether a host was lost during it.

**Why it stayed open.** That fix was read through, and not built. Away from the launcher a script has no shims, so it looks just like a farm's task that uses only its own node.
Each such task would wait for the launcher, and would fail when any other host is lost, though it had read nothing there. A right fix must first wrap a far script's ranks, so that the launcher knows whose they are.

**Fix.** A host that is up without its mount now fails every such `run`, which [shares the launcher's checks](../scripts.md). So a farm's tasks on healthy nodes fail too: the job has failed.

**Test.** `TestAScriptsRunOnAnyNodeFailsForAHostThatIsUpWithoutItsMount`. The case's script was right in its one run afterwards.
