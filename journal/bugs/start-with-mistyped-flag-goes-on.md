# A script goes on with no cache after `treecache start` has refused a mistyped flag
Case: `start-with-mistyped-flag-goes-on`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Without `set -e`, the line after `eval "$(treecache start --bogus)"` ran, with `TREECACHE_PREFIX` unset. So did it after a stray argument or a bad value.

**Cause.** Only the command itself printed [the line that ends the script](../scripts.md), and a bad flag keeps it from being run. A second place printed `false`.

**Fix.** One place prints that line for every error of `start`.

**Test.** `TestAFailedStartFailsTheScript`, which no longer has `set -e` to help it.
