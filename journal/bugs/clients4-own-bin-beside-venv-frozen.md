# With no flag, the user's own script was frozen if it lay in the `bin` of `python -m venv .`

Case: `clients4-own-bin-beside-venv-frozen`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the clients and launchers.

**How it showed.** `srun bin/solve` ran from under the prefix, and could not write `../results`.

**Cause.** Any script in an environment's `bin` gained the prefix.

**Fix.** Not if the rank works within that environment's top. Its interpreter is still cached. Installed scripts there are then read from storage too.

**Test.** A row of `TestWhichPathsGainThePrefix`, seen to fail without the fix.
