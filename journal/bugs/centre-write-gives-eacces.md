# At a site, opening a file of mode 444 for writing through the cache gave `EACCES`
Case: `centre-write-gives-eacces`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A file of mode 755 gave `EROFS`.

**Cause.** Only the mount was read-only, so Linux checked the mode first.

**Fix.** The superblock is read-only too.

**Test.** `TestAtASiteAWriteThatTheModeForbidsIsRefusedAsReadOnly`. The case is right 5 of 5.
