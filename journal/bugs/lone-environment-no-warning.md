# In a snapshot of over a dozen environments at unlike paths, an install in one can get no warning
Case: `lone-environment-no-warning`. Group: `later`. Status: open.

**Found by** the author of [the fix for environments that lie side by side](stale-software-no-warning.md).

**How it showed.** Beside `env1` to `env8`, a script activated `more/env`, and ran its saved package after an upgrade, with no warning.

**Cause.** The header named only eight paths, and none of them led to it.

**Fix of that case.** After the first eight, a save also names each path that the launch would not find beside a named one. The format is the same, so older snapshots gain only when they are saved again.
`TestAnInstallIsSeenInAnEnvironmentThatLiesApartFromManyOthers` was seen to fail without it, and the first script became right.

**Still open.** The header has 600 bytes for paths, which is about 14 short ones. The script now has twenty environments that are all unlike, and its control has twelve.
The manifest has every path, but storage would serve it twice if the launcher read it.
