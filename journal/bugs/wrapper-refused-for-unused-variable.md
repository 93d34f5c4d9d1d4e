# By the prefix alone, any shell rank is refused if an exported variable names the data set, even with `{treecache}$DATA`

Case: `wrapper-refused-for-unused-variable`. Status: open.

**Found by** an independent tester (a model), whose note follows.

**Kind.** Regression of 57519db7 (right at a7cbcbe9); plain use; loud. docs/edge-cases.md states the rule, but known-issues has no row.

**Promise.** L7, I24.

**How it shows.** `export DATA=/shared/data; treecache run --snapshot data.snap --path $DATA -- ./wrapper cat {treecache}$DATA/f` is refused: '"/shared/data" leads there without {treecache}'. So are `sh -c 'cat {treecache}$DATA/f'`, `sh -c 'cd {treecache}$DATA && cat f'` and `sh -c 'echo hi'`. The message did not name the variable, and advised what the user has done already: "name it with --path and give ranks its path after {treecache}".

**Runs.** Refused 3 of 3 at 49bea407; right 2 of 2 at a7cbcbe9. The three `sh -c` forms: once each on both.

**Control.** `CONTROL=1` (not exported) passes.

**Cause.** `job/saved.go`: `MissedBy` adds `leftIn` for every shell unless `AddsPrefixItself`, which knows only the text `TREECACHE_PREFIX`, and not the mark.

**What is done.** The message now names the variable, and `env -u NAME` as the remedy.

**Why it is open.** The launch cannot tell this job from one whose program [reads the variable behind the wrapper](snapshot-variable-behind-wrapper-is-live.md), and would get live files. To accept a variable because an argument has its value after the mark would let that job mix two versions in silence, so it was not built. To give the variable the prefix [failed in bb2b8da4](script-variable-loses-output.md).
