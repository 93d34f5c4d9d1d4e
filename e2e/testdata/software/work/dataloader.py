"""A PyTorch DataLoader whose workers open the samples, shuffled, for two epochs."""

import glob
import os

import numpy as np
import torch
from torch.utils.data import DataLoader, Dataset


class Samples(Dataset):
    def __init__(self):
        self.paths = sorted(glob.glob(os.environ["SITE"] + "/data/samples/*.npy"))

    def __len__(self):
        return len(self.paths)

    def __getitem__(self, i):
        return torch.from_numpy(np.load(self.paths[i]))


if __name__ == "__main__":
    torch.manual_seed(1)
    for start in "fork", "spawn":
        loader = DataLoader(Samples(), 32, shuffle=True, num_workers=2, multiprocessing_context=start, persistent_workers=True)
        for epoch in range(2):
            print(start, epoch, [int(batch.sum()) for batch in loader])
