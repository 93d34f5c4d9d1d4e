# One late host changed every rank's environment
Case: `clients-late-host-drops-functions`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Ranks lost the `module` function and variables such as `spark.master`, and an exported `i` became 0. They ran another solver, and the job exited 0.

**Cause.** With a host missing, a shell goes before each rank, to wait for the program. dash drops what is no identifier, and the script counted in `i`.

**Fix.** The shell leaves a stopped copy of itself, and `treecache exec` takes its environment from that copy's `/proc/PID/environ`, then ends it. So it no longer matters which shell that is, or what it changes. `PWD`, which is hidden from the shell when ranks work elsewhere, is given back too. It costs a fork for each rank, only in such jobs.

**Test.** `TestEachWayToLaunchIsTheSameWithAndWithoutTheCache`, seen to fail without the fix. It compares ten ways to launch, with all hosts up, one late and one down.

**Tried and wrong.** bash in place of dash was rejected on paper: it too rewrites variables, such as `PS1` and `SHLVL`.
