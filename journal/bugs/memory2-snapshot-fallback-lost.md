# A snapshot that outgrew the caches gave `EIO` for unchanged files on an image or whole-second storage

Case: `memory2-snapshot-fallback-lost`. Section: none, a regression of the fix for `operator-resave-stale-on-image`. Status: fixed.

**Found by** an independent tester (a model) of the fixes to snapshots and memories.

**How it showed.** A rank read each of 3,000 files once, with caches a third of the snapshot's size, and 1,563 reads failed.

**Cause.** When a range of the snapshot has no fetch left, a file is read from storage if it is unchanged. That was judged by stamps alone, and stamps that may be copies no longer count.
The same test also lacked the rule that a file must have been at rest when it was saved.

**Fix.** The fallback trusts stamps only by `Snapshot.Holds`. Otherwise it reads the whole chunk from storage, and serves it if it has the BLAKE3 address in the snapshot's chunk table.
By then the table's own range might have no fetch left, so with `--snapshot` each node reads the table at the start and keeps it. That costs about 35 bytes of transfer a chunk, and its place in a map. Memories and a centre's snapshots do not read it.

**Test.** `TestWhereStampsCannotSayALiveFileStandsInByItsContent`, seen to fail without the fix.
