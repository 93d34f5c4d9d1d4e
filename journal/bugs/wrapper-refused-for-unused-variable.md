# By the prefix alone, any shell rank is refused if an exported variable names the data set, even with `{treecache}$DATA`

Case: `wrapper-refused-for-unused-variable`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

**Kind.** Regression of 57519db7 (right at a7cbcbe9); plain use; loud. docs/edge-cases.md states the rule, but known-issues has no row.

**Promise.** L7, I24.

**How it shows.** `export DATA=/shared/data; treecache run --snapshot data.snap --path $DATA -- ./wrapper cat {treecache}$DATA/f` is refused: '"/shared/data" leads there without {treecache}'. So are `sh -c 'cat {treecache}$DATA/f'`, `sh -c 'cd {treecache}$DATA && cat f'` and `sh -c 'echo hi'`. The message does not name the variable, and advises what the user has done already: "name it with --path and give ranks its path after {treecache}".

**Runs.** Refused 3 of 3 at 49bea407; right 2 of 2 at a7cbcbe9. The three `sh -c` forms: once each on both.

**Control.** `CONTROL=1` (not exported) passes.

**Cause.** `job/saved.go`: `MissedBy` adds `leftIn` for every shell unless `AddsPrefixItself`, which knows only the text `TREECACHE_PREFIX`, and not the mark.

**Suggested fix.** Name the variable in the message, with `export -n DATA` or `DATA={treecache}...` as the remedy. Accept a variable whose every use in a `-c` line follows the mark.
