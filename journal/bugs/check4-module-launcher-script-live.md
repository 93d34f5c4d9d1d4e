# With `--software .`, the script of `python -m LAUNCHER` stays on storage unless that module is known

Case: `check4-module-launcher-script-live`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the fixes of snapshots and of the launcher.

**How it showed.** `python -m trace src/train.py` and `bash - run.sh` read their scripts live, as with no cache, though the launch had said that the directory was cached.

**Cause.** [A module's arguments stay real](clients4-argument-taken-for-script.md) unless it is on a list, and a lone `-` was taken for code on the input for shells too.

**Fix.** A shell's `-` only ends its options. The list has gained the launchers that the tester named, and the user's guide gives it. For any other module nothing tells a script from output, so that part cannot be mended.

**Test.** Two rows of `TestOnlyAnInterpretersScriptIsTakenForOne`, seen to fail without the fix.
