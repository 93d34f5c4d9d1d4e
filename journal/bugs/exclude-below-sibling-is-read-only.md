# `--software src --exclude out/run1` leaves that directory read-only, and the job fails
Case: `exclude-below-sibling-is-read-only`. Group: `later`. Status: refused.

It began with 09074711, and 3cbe8d6 has it too. That fix stays, since it ends [a silent loss of input](clients-start-exclude-hides-input.md), and this failure is loud.

**Found by** an independent tester (a model).

**Kind.** A regression: a right job fails. M20 says that an excluded directory is writable, even through `__file__`. commands.md was weakened to match, but errors.md still answers `EROFS` with "add `--exclude DIR`", and the launch accepts the flag in silence.

**Trigger.** Code in `src` writes to `../out/run1` by `__file__`, and only that directory is excluded, as with `results/$SLURM_JOB_ID`.

**How it shows.** `EROFS` in 4 of 4 runs, on Slurm 22.05 and 24.11. 8ddf5a4e and the control (`--exclude out`) are right on both.

**Cause.** `excludeBeside` now wants the exclusion's own parent to hold a named tree.

**Now** the launch is refused, and says to drop the flag and write by an ordinary path. See [the rule](excluded-directory-is-skipped.md#the-rule).
