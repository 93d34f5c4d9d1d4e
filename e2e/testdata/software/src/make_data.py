"""Writes the input that the scripts in work/ read into the directory argv[1]."""

import os
import sqlite3
import sys
from contextlib import closing

import h5py
import numpy as np

os.chdir(sys.argv[1])
random = np.random.default_rng(1)

np.save("matrix.npy", random.integers(0, 1 << 40, (3001, 1001)))

with h5py.File("other.h5", "w") as f:
    f["line"] = np.arange(1000)
with h5py.File("fields.h5", "w", libver="latest") as f:
    f["plain"] = random.random((700, 1000))
    f.create_dataset("packed", data=random.integers(0, 9, (900, 900)), chunks=(64, 64), compression="gzip")
    f["linked"] = h5py.ExternalLink("other.h5", "line")

for journal in "delete", "wal":
    with closing(sqlite3.connect(journal + ".db")) as db, db:
        db.execute("pragma journal_mode = " + journal)
        db.execute("create table t (n integer, word text)")
        db.executemany("insert into t values (?, ?)", ((n, random.bytes(20).hex()) for n in range(30000)))
        db.execute("create index words on t (word)")

os.mkdir("samples")
for n in range(256):
    np.save(f"samples/{n}.npy", random.integers(0, 255, (3, 32, 32)))
