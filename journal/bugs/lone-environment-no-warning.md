# In a snapshot of over eight environments, an install in one at an unlike path gets no warning
Case: `lone-environment-no-warning`. Group: `later`. Status: open.

**Found by** the author of [the fix for environments that lie side by side](stale-software-no-warning.md).

**How it showed.** Beside `env1` to `env8`, a script activated `more/env`, and ran its saved package after an upgrade, with no warning.

**Cause.** The header has no room for its path, and no named path leads to it.

**Fix.** None. The manifest has every path, but storage would serve it twice if the launcher read it.

**Test.** Its script.
