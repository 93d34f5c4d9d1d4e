# A directory that was slow to list came in another order in a later launch

Case: `list-order`. Section: 8. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** First, nodes that unpacked a snapshot and nodes that did not listed it differently. What was left was a huge directory: tasks of an array that share out its names by their place would read some twice and others never.

**Cause.** Its names are published in runs, so that no call passes its deadline. Each run was sorted, and ended by the clock.

**Fix.** A directory of over 1 MiB is listed in storage's own order, however long that takes, so no order depends on timing. It is the order with no cache.
The cost: a saved snapshot of such a directory still lists it in byte order, and ranks that read its files as they are listed no longer have the next names fetched ahead.

**Test.** `TestAHugeDirectoryIsListedThoughThatOutlastsTheDeadline` now also holds the order against storage's, with and without a change of root. It was seen to fail without the fix.

**Tried and wrong.** Byte order for all was given up: no name can be given until the last is read, so a listing that outlasts the deadline would be an error.
