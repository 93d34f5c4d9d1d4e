# What is a frozen job planned from?

## The problem

A launch read the live environment to plan a frozen one, so an install, a new venv or a moved link changed what a waiting job ran. And frozen files lead back to their live twins: by symlinks, RPATHs, `.pth` lines and import hooks.
Independent testers (models) showed 17 such bugs, nearly all with exit 0.

## Where the launch looks

Only the last row was built.

| option | trouble |
|---|---|
| record each finding, as was done for editable installs | The job's command is not known at the submission, and each new question needs a new field. |
| open the snapshots at the launch | The planner's fetches count against a whole file, so every chunk would have two left, and each step would read the manifest again. |
| a whole manifest in the record | Each submission reads all records. |
| **an outline in the record** | **Kept.** |

The outline has every name of the user's code. Of an environment it has the directories, the programs, and the names in `bin`, `lib` and `site-packages`. It keeps `#!` lines, `.pth` files, `pyvenv.cfg`, symlinks and ELF headers.
It is made from the snapshots, so it cannot disagree with them. For an older record the launch makes it, but without hooks, RPATHs or links that have since moved.

## Symlinks

A snapshot for each target's directory would be thousands for uv, and one of their common directory would take all of uv's cache. So a snapshot of that directory has only the targets, and is laid over the live one.

Links to data and output are common, and these often hold a `download.sh` or a copy of `train.py`. Three designs guessed from such files what a linked directory is, and a tester broke each at once. All their cases were right at a7cbcbe9, which froze no link's target.

| design | trouble |
|---|---|
| 2b59af1c: save a directory whole if it has code near its top | It [froze checkpoints](bugs/frozen-link-freezes-results.md) and [named input](bugs/frozen-link-hides-named-input.md), and [a growing log stopped the submission](bugs/frozen-link-to-output-blocks-submit.md). |
| 4058b85b: save only its code, and lay that over the live directory | The result was a directory that storage never had. [Removed runs came back](bugs/linked-results-list-removed-runs.md), [moved data looked missing](bugs/moved-linked-data-looks-missing.md), and [results could not be written](bugs/linked-output-with-script-is-read-only.md). |
| 97ab80f4: save it only if it is a package, or if the link is in an environment. Save any linked file of code, and follow a script's import lines | It [froze a database](bugs/env-link-freezes-database.md), and half of [a program](bugs/linked-program-meets-newer-library.md) or [a tool](bugs/linked-command-runs-mixed-versions.md). Five more finds followed. |
| 8ac0846c: save installed files, and the modules of a directory that has only Python and no subdirectory | It [froze a subpackage of a live project](bugs/env-link-freezes-part-of-live-project.md), and [a later package won over a frozen module](bugs/linked-module-loses-to-new-package.md). |
| **save only installed files. Name the rest** | **Kept.** |

The earlier designs asked whether a target looks like code, and so each mistake froze data or half a program. This one asks whether all of it is known, and a mistake leaves it live, as at a7cbcbe9, with a message. Only a file that an installer has linked into `site-packages` passes. It has the same path in the installer's store, and Python finds its neighbours beside the link.

To narrow the rule for plain modules was not built. It would have to hide new live names beside them, and to know which live code imports them, which nothing shows at the submission.

To freeze no target at all would be plainer still. But `uv cache clean` then [empties a frozen venv](bugs/frozen-links-lead-to-live-packages.md).

It costs a flag: a linked package, module or script is live again unless `--software` names it. By the prefix alone, a frozen symlink now counts as a way into such a directory, so the flag is enough.

## RPATHs

The first plan was to refuse each job that has one and only the prefix. But a Python from pyenv or Spack finds its own `libpython` that way, so the README's first job would be refused to many users with two groups.
`LD_LIBRARY_PATH` loses to `DT_RPATH`, and would give these libraries to every other program. So the outline lists the libraries that are loaded by such a path, with all that they load in turn.
While their sizes and times are the frozen ones, the job runs. This is the one place where a live file of a frozen tree decides anything, and it can only fail the job.
At first they were all checked before and after each command, which [failed jobs for a library that they never load](bugs/unused-library-fails-frozen-job.md).
4058b85b failed only the reads of binaries whose libraries had changed by the launch. But an install during the job still failed it, since the kernel serves warmed files without asking.
Now the kernel keeps no lookup of such a binary, and the mount checks its libraries at each open or exec. That costs storage one more open of each library for each process that loads it. A library that is overwritten after it was mapped goes unnoticed.
Rewriting RPATHs to `$ORIGIN` would serve the jobs that do load one, but changes the binaries' bytes, and the new text does not always fit. It was not tried.
A library that is opened by `dlopen` through an RPATH is not listed.

## Commands

With frozen code and a working directory on storage, a command passes if it is an interpreter with a script, a script whose `#!` line names no shell, or a compiled program.
Wrappers are compiled programs too, so each argument that names a program is checked as a command. `make` and its like show nothing on their lines, and so still need a list.
At first every argument counted, which [refused `./solve --name solve`](bugs/frozen-job-refused-for-plain-word.md). Now a plain word of a frozen program is mostly taken for a value. For any other program, write `--env=conda` and not `--env conda`.

## A watch on live files

No rule foresees a program that [adds the working directory to `sys.path`](bugs/program-adds-working-directory.md). In 978b4c6a the launcher watched the live trees by inotify, and failed a job if its machine read a frozen file that had changed.
`internal/launch/twin/trial.sh` in that commit edits a module while the job waits. Each row had the same result in three runs with the watch, and was run once without.

| the rank | runs | exit with the watch | without |
|---|---|---|---|
| adds the working directory | the edited module | 1 | 0 |
| only imports the module | the frozen one | 0 | 0 |
| also records `git diff` | the frozen one | **1** | 0 |
| runs while another Python on its node imports the module | the frozen one | **1** | 0 |

inotify does not say who has read a file, and `git diff` is the rank's own child anyway. So the watch was removed.

## Sizes

A conda environment with pandas, of 12,316 files, has a record of 12 kB. With real uv and `--link-mode=symlink`, the 748 files of two packages went into one snapshot, and the job ran after `uv cache clean`.
