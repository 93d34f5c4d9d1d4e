# A job from `treecache submit --software` ran live code, and said that it was frozen

Case: `submit-runs-live-code`. Status: fixed.

**Found by** an independent tester (a model), who edited the code while the job was held, and then ran some 50 commands as a user with two groups.

**How it showed.** Each of these ran the edited code, or missed a file, and exited 0.

| the ranks' command | cause | now |
|---|---|---|
| `python LINK/train.py`, or `PYTHONPATH=LINK`, where a symlink leads to the frozen directory | The record has only real paths. | The launch adds each such name in its command and variables, so it is served. Any other, such as a relative one, is refused. |
| `python DIRECTORY` | Only a regular file gains the prefix. | refused |
| `xargs python train.py`, as with any wrapper that treecache does not know | The script is an ordinary argument. | A script's name is refused there unless it has `{treecache}`, and so is `python -m`. |
| `python -m cProfile scripts/train.py` | That module leaves the working directory on the search path. | refused |
| `srun --export=ALL,PYTHONPATH=.` | The option was not read. | refused |
| any, once an editable install of the frozen code had been removed from the live environment | The launch looked for editable installs in the live one. | The record lists them, so they are served or refused as before the removal. |
| a read of `weights.e10` through `__file__` | It was left out as PBS's output. | Only `qsub` leaves such names out. |

By its code, a step after `treecache start` also missed a working directory that the shell had entered by a symlink. That is now resolved.

**Cost.** A program that is no interpreter is refused a relative `.py` or `.sh` argument in frozen code, even if that is only its configuration. The message gives the path to type.

Each further program on one `srun` line is checked in the same way, [against its own working directory](later-program-runs-live-code.md).

**Not changed.** A launch cannot know that a console script [adds the working directory to `sys.path`](program-adds-working-directory.md).

**Test.** `TestEveryWayToFrozenCodeIsServedOrRefused`.
