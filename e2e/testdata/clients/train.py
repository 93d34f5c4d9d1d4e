"""One epoch under torchrun. With no argument it resumes, on the data that its checkpoint names."""

import glob
import os
import sys

import torch
import torch.distributed as dist

dist.init_process_group("gloo")
state = {"data": os.path.realpath(sys.argv[1]), "sum": 0} if sys.argv[1:] else torch.load("checkpoint")
# If that directory has gone, this finds nothing, and raises no error.
shards = sorted(glob.glob(state["data"] + "/*"))[dist.get_rank() :: dist.get_world_size()]
total = torch.tensor(sum(int(line) for shard in shards for line in open(shard)))
dist.all_reduce(total)
if dist.get_rank() == 0:
    state["sum"] += int(total)
    torch.save(state, "checkpoint")
    print(dist.get_world_size(), sys.prefix, state["data"], state["sum"])
dist.destroy_process_group()
