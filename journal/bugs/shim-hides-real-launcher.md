# In a script, a search of `PATH` for a launcher finds the shim, and not the real file
Case: `shim-hides-real-launcher`. Section: 5. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A file beside `$(command -v mpirun)` is not found, and that path fails in a later job.

**Cause.** The shims are invented files, as the starters were.

**Fix.** None while a script's launchers are wrapped. `command -v` and the shell's own search give the same file, so either that file is ours, or the ranks are not wrapped.
Only a mount namespace could put our file at the launcher's path, and rule 4 bars one with no flag.

**Tried and wrong.** These were reasoned through, and not built. Without shims, a script's ranks would read live storage under `--in-place`, and start on hosts with no cache.
An exported shell function makes `command -v` print a bare name, whose directory is as wrong, and misses every caller but bash.
Links to the launcher's neighbours beside the shims would be more invented files, would be wrong after a `module swap`, and would still end with the job.

**Why it is a limit.** [Scripts keep their shims](../scripts.md). A script that runs `srun` and one that asks `command -v srun` make the same search, with the same calls, so no file on `PATH` can answer them differently. Only the script's text tells them apart, and that is not read. So it cannot be refused before ranks start either.

**The fix that is left** is to refuse scripts as the command of a launch, which the design rules out: it keeps scripts.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
