# The superuser's `cp backup FILE` overwrites the current version
Case: `cp-destroys-current-version`. Group: `kept`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**Cause.** Only its mode guards a version, and root ignores modes.

**Tried, by hand.** The immutable attribute is the only guard that binds root. On a local disk it stopped `cp`, but also `rm -r`, `chgrp` and the `prune` of 3cbe8d6, so it was not built in.
