# Behind `env` or `timeout`, a cached script still runs under the name `python`

Case: `script-behind-env-loses-its-name`. Section: 7. Status: open.

**Found by** the developer (a model) who fixed [`clients4-script-loses-its-name`](clients4-script-loses-its-name.md).

**How it showed.** `pkill -USR1 -x train` missed `srun env venv/bin/train`.

**Cause.** `env` executes one word, and passes the same word as `argv[0]`. The name needs the symlink there, and Python needs its own path, or it loses its venv.

**Fix.** None was built. Write `srun env X=1 {treecache-exec} train` or `env X=1 srun train`, or name the environment with `--in-place`.

**Tried and wrong.** This was reasoned through. A second pass through treecache, after `env`, could part the two. But Go's runtime would [undo `env --ignore-signal`](signals-that-go-keeps.md), and may not start under `prlimit`, so right jobs would fail.

**At a centre.** It shows under `run`, and not in a script that names the prefix itself.

**Why it is a limit.** Linux names a process after the last part of the path that was executed, and `env` executes the word that it is given, with that word as `argv[0]`. That one word cannot both end in `train` and be the venv's `python`.
The script as it is has the right name, but its `#!` line starts the uncached interpreter, and to change that line would serve bytes that storage does not have.

**Why it is not refused.** The command shows that the name will differ, but not that anything depends on it. That is in a later `pkill`, which rule 5 keeps us from reading. A refusal would stop every `srun env X=1 torchrun`.

**Runs.** The script shows the bug with no installation, and also under `run` with `/treecache` (one run each). So `/treecache` does not end this one.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
