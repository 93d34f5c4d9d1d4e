# Where only the prefix serves an environment's snapshot, a rank's child runs code that was edited after the save

Case: `console-script-sees-unnoticed-edit`. Section: 12. Status: open.

**Found by** the developer (a model) of [the rule for namespaces](../who-enters-a-namespace.md), of which it is the cost.

**How it showed.** A file in a package was edited in place after the save. The rank printed "saved", a console script that it started printed "edited", and the job exited 0.
The same holds for any ordinary path that a rank builds for itself, and for what a script runs outside its steps.

**Cause.** The script's `#!` line names the environment's Python by its ordinary path, and the kernel opens that on storage.

**What is done.** A console script that is the rank's own command runs the snapshot's code. So does one that a rank starts by name: `execve` is led to [a starter](../starters.md).
The script of this case now starts its child by the full path, which still shows the bug. The launch is refused if packages have come or gone since the save, or if the command leads to the tree without the prefix. With `--snapshot`, it always says that the ordinary path stays live. A job from `treecache submit` is told of such an install, and is not refused.

**Tried and failed.** [A watch on the live files](../outline.md#a-watch-on-live-files) was built in 978b4c6a, and removed. It fails right jobs, so it was not extended to `--snapshot`.

**Why the rest is hard.** Only a mount changes where an absolute path leads, and that takes the [user namespace](userns.md) which this launch exists to avoid. The other ways were reasoned through, and not built:

| way | why not |
|---|---|
| compare every file with the snapshot at the start | It costs about one operation a file, which is what a snapshot saves. An edit during the job is still unseen. |
| serve scripts with rewritten `#!` lines | Those are not the file's bytes, and a child that is started by its ordinary path never meets them. |
| set `PYTHONHOME` or `PYTHONPATH` | Every other Python that the rank starts would load this environment too. |

**Remedy.** Save again after each change, or add `--in-place`. A child can also be started as `sys.executable -m MODULE`.

**Test.** The script, expected to fail. With `CONTROL=1` it gives `--in-place`, and is right.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
After the stand-ins came, another (a model) agrees by running. A child that was started by name ran the frozen code, but not once the rank had activated the environment again, or if the environment's path had both `'` and `$`.
