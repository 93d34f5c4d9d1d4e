"""Trains on each rank's share of --data. Rank 0 saves the model and the input's sum in --out."""
import argparse
import os
import pathlib

import torch
import torch.distributed as dist

import model

parser = argparse.ArgumentParser()
parser.add_argument("--data", type=pathlib.Path)
parser.add_argument("--out", type=pathlib.Path)
args = parser.parse_args()

dist.init_process_group("gloo")
numbers = [[float(line)] for line in (args.data / "numbers").read_text().split()]
share = torch.tensor(numbers[dist.get_rank()::dist.get_world_size()])
net = torch.nn.parallel.DistributedDataParallel(model.build())
optimizer = torch.optim.Adam(net.parameters())
total = torch.zeros(1)
for batch in torch.utils.data.DataLoader(share, batch_size=50):
    optimizer.zero_grad()
    net(batch).square().mean().backward()
    optimizer.step()
    total += batch.sum()
dist.all_reduce(total)
if dist.get_rank() == 0:
    args.out.mkdir(parents=True, exist_ok=True)
    torch.save(net.state_dict(), args.out / "model.pt")
    (args.out / "result").write_text(f"{dist.get_world_size()} ranks read {int(total)}\n")
dist.barrier()
dist.destroy_process_group()
os._exit(0)  # with or without the cache, Gloo's threads sometimes abort Python's own ending
