# After Ctrl-C a script went on to its next line
Case: `clients-ctrl-c-script-goes-on`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Ctrl-C ended Python under `treecache run`, and the script then removed its input and exited 0.

**Cause.** `run` turned death by a signal into status 130. Bash ends a script only if its child died of the SIGINT.

**Fix.** After cleaning up, `run` dies of the signal that killed its command, with no core file. So do `run` while it starts, and `local`, of the signal that ended them. A shell shows the same status as before.

**Test.** `TestRunEndsAsItsCommandDid` and `TestRunEndsOfASignalThatComesDuringTheStart`, seen to fail without the fix. `TestSignalEndsRanksBeforeTheirMountsAndLeavesNothing` now expects that ending of `local`.
