"""SQLite, opened read-only, with and without its memory map."""

import os
import sqlite3

data = os.environ["SITE"] + "/data/"
# Without immutable=1, a reader of a WAL database must create files beside it.
for uri in "delete.db?mode=ro", "wal.db?mode=ro&immutable=1":
    for mapped in 0, 1 << 30:
        db = sqlite3.connect("file:" + data + uri, uri=True)
        db.execute(f"pragma mmap_size = {mapped}")
        print(db.execute("pragma integrity_check").fetchall())
        print(db.execute("select count(*), sum(n), max(word) from t where word > '8'").fetchall())
        db.close()
