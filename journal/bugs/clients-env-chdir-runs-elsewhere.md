# `treecache run -- env -C DIR srun ...` starts the ranks in another directory, where they read other input, and exits 0
Case: `clients-env-chdir-runs-elsewhere`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: L8 (ranks are wrapped also after `env`); S10, "Under `treecache run`, ranks can start" in a cached directory, and never run "in another directory".
- Trigger: plain use. The manual itself teaches `env` before the launcher, and `env --chdir`.
- Shows: at a site, with `--in-place .`, ranks start in `run`'s own directory in place of DIR (also if DIR is outside the cache), read its `input`, and exit 0 with no message. 3 of 3 (Slurm 24.11 and 22.05); right with `srun --chdir`, and with no treecache. Seen once by hand without a site: `env -C {treecache}/DIR srun`, and an exported `SLURM_REMOTE_CWD={treecache}/DIR`, start wrapped ranks in `/tmp` with exit 0. This was a lead in part 5.
- Cause: launch/cache.go:cachedWorkDir goes by `Getwd` and the launcher's own option, and the wrapper's `--chdir` then overrides what srun was told. cmdline.Parse skips `env`'s options.
- A fix to try: note `env -C`, `--chdir` and `SLURM_REMOTE_CWD` in cmdline.Line, or have the directory worked out just before the launcher runs.
