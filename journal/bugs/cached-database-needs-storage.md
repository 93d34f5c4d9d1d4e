# A preloaded SQLite database could not be queried while storage stalled

Case: `cached-database-needs-storage`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rank read all of the database's bytes, but its first query waited 25 s and got "disk I/O error". If the file had been replaced, it failed at once.

**Cause.** [`fcntl`'s locks now come to the mount](sqlite-reader-passes-writers-lock.md), and the first one on a file needs a test on storage. Neither preloading nor securing fetched that answer.

**Fix.** Both fetch it for a file that begins as an SQLite database does. If another node has read the first chunk, the root goes by the name: `*.db`, `*.sqlite` or `*.sqlite3`.

| option | verdict |
|---|---|
| Test every file | Not built. It costs operations for each, and to test a `flock` is to take it, which can fail another job's writer. |
| Bring each first chunk to the root | Not built. It would carry a chunk of every large file, which the readers exist to spare it. |
| Undo the test for `fcntl` | No. That bug gave wrong rows in silence, and this one gives an error. |

**Cost.** One test on storage for each such database, even if no rank opens it.

**What is left.** [Any other cached file still needs storage for its first lock](first-lock-needs-storage.md).

**Test.** `TestAPreloadedDatabaseNeedsNoStorageForItsFirstLock`. No test covers securing, which shares the code.
