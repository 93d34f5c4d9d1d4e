"""Shared and copy-on-write memory maps, read out of order."""

import os
import zlib

import numpy as np

path = os.environ["SITE"] + "/data/matrix.npy"
shared, private = np.load(path, mmap_mode="r"), np.load(path, mmap_mode="c")
print(shared[::-97, -1].sum(), shared[-1, -1], zlib.crc32(shared))
private[::2] = 0
print(private.sum(), shared.sum())
