"""HDF5 with locking required, and a lock that another process can see."""

import os
import subprocess
import zlib

import h5py

path = os.environ["SITE"] + "/data/fields.h5"
with h5py.File(path, "r", locking=True) as f:
    for name in f:
        print(name, f[name].shape, zlib.crc32(f[name][()]), f[name][::7].sum())
    for kind in "--shared", "--exclusive":
        print(kind, subprocess.call(["flock", "--nonblock", kind, path, "true"]))
with h5py.File(path, "r", swmr=True) as f:
    print(f["packed"][899, 899])
