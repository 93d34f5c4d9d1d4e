# With a relative `PYTHONPATH`, a snapshot that only the prefix serves was mixed with live code

Case: `proof4-relative-pythonpath-skips-snapshot`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the fixes of the proof and of recovery.

**How it showed.** Where user namespaces are forbidden, a job ran the saved script with an edited module, and exited 0.

**Cause.** [Relative entries had stopped gaining the prefix](clients4-relative-pythonpath-runs-other-code.md), also where nothing else leads to the saved tree.

**Fix.** There they gain it again. So there, and only there, such an entry still stays behind when a rank changes directory.

**Test.** A row of `TestWhichPathsGainThePrefix`, seen to fail without the fix.
