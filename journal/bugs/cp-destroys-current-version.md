# The superuser's `cp backup FILE` overwrites the current version
Case: `cp-destroys-current-version`. Group: `kept`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**Cause.** Only its mode guards a version, and root ignores modes.

**No fix has been tried.** The immutable attribute is a candidate, but it would also stop root's `rm`, and not all storage has it.
