# Plain `treecache submit` froze a data set that the environment linked to

Case: `env-link-freezes-database`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `ENV/share/db` led to a database with one `download.sh`. All of it was copied to the home directory, and the job read the old table.

**Cause.** One script near its top made a linked directory count as code.

**Fix.** By [the rule for symlinks](../outline.md#symlinks), no linked directory is frozen unless it is named.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
