# In a snapshot of over a dozen environments at unlike paths, an install in one can get no warning
Case: `lone-environment-no-warning`. Group: `later`. Status: fixed.

**Found by** the author of [the fix for environments that lie side by side](stale-software-no-warning.md).

**How it showed.** Beside `env1` to `env8`, a script activated `more/env`, and ran its saved package after an upgrade, with no warning.

**Cause.** The header named only eight paths, and none of them led to it.

**Fix of that case.** After the first eight, a save also names each path that the launch would not find beside a named one. The format is the same, so older snapshots gain only when they are saved again.
`TestAnInstallIsSeenInAnEnvironmentThatLiesApartFromManyOthers` was seen to fail without it, and the first script became right.

**The rest.** The header has 600 bytes for paths, which is about 14 short ones, so twenty environments that were all unlike still showed it.
If the header has fingerprints that its paths do not lead to, the launch now reads the manifest. That costs such a snapshot one of its three fetches. The header has room for 400 fingerprints, and directories beyond those are still not checked.

**Test.** `TestAnInstallIsSeenInAnEnvironmentThatOnlyTheManifestNames`.
