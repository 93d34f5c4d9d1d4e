"""The part of train.py that it imports from its own directory."""
import torch


def build():
    return torch.nn.Linear(1, 1)
