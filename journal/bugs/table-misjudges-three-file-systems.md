# The table of file systems misjudged BeeGFS, OrangeFS and CephFS

Case: none, since none of them can be run here. Status: fixed, by reading only.

**Found by** an independent tester (a model), from their sources.

| type | what its client does | what could follow | its row now |
|---|---|---|---|
| BeeGFS | keeps directories' names for a second, or as set | a name led to a directory that had just been swapped out | waits that long after a change, and is refused above 10 s |
| OrangeFS (`pvfs2`) | ignores a forced stat | an overwrite went unseen | refused |
| CephFS | stamps with the writer's clock | a launch wrote a probe, and learnt only its own clock | has no clock of its own |

BeeGFS's settings are read from the file that the mount's `cfgFile` names, since some releases leave them out of `/proc/fs/beegfs`. Where that file is hidden, the default of a second is assumed.

**Tests.** `TestBeeGFSKeepsNamesForAsLongAsItsSettingsSay` and `TestOrangeFSIsRefusedAndCephFSHasNoClock`.
