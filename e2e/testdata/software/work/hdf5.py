"""HDF5 with locking required, beside which another process gets only a shared lock."""

import os
import subprocess
import zlib

import h5py

path = os.environ["SITE"] + "/data/fields.h5"
with h5py.File(path, "r", locking=True) as f:
    for name in f:
        print(name, f[name].shape, zlib.crc32(f[name][()]), f[name][::7].sum())
    for kind in "--shared", "--exclusive":
        status = subprocess.call(["flock", "--nonblock", kind, path, "true"], stderr=subprocess.DEVNULL)
        print(kind, "refused" if status else "granted")
with h5py.File(path, "r", swmr=True) as f:
    print(f["packed"][899, 899])
