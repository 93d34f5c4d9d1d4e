# `start --exclude DIR` is accepted, and a step that names DIR by the prefix still gets the cache
Case: `exclude-with-start-does-nothing`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** A file that was made in DIR after the start gave `ESTALE` to a step. Had a step listed DIR first, it would have looked missing, as in [the bug for `run`](exclude-among-input-ignored.md) (reasoned).

**Cause.** The check looked for DIR among the command's marked paths, and a script's steps are not known yet.

**Refused since.** With `start` or a script, DIR must be an environment, which the flag does leave uncached.

**Test.** `TestAnExclusionThatCannotTakeEffectIsRefused`, seen to fail.
