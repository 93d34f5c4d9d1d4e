#!/usr/bin/python3
"""Stands for squeue, sinfo and srun in a job of 9,600 hosts, and plays the agents that srun would start.

The file "silent" beside it says how many of them stop answering once they are ready, and "asked" gets a line for each command on one host.
"""
import json
import os
import sys

HOSTS = 9600
command, arguments = os.path.basename(sys.argv[0]), sys.argv[1:]
home = os.path.dirname(sys.argv[0])


def silent_hosts():
    with open(home + "/silent") as count:
        return {f"n{11 + i}" for i in range(int(count.read()))}


def play_agents(hosts, directory, program_size, is_seed):
    def say(stage, speakers, detail=lambda host: ""):
        tag = os.path.basename(directory)
        print("".join(f"@{tag} {stage} {host} {detail(host)}\n" for host in speakers), end="", flush=True)

    silent = silent_hosts()
    lines = sys.stdin.buffer
    say("reachable", hosts)
    if not lines.readline():
        return
    if is_seed:
        lines.read(program_size)
    # Nothing listens on that port, so the launcher cannot have hosts ask each other.
    say("listening", hosts, lambda host: json.dumps({"Host": host, "Port": 1, "RelayPort": 1, "Base": True, "Stable": True}))
    for line in lines:
        if line.startswith(b"stop"):
            return
        if line.startswith(b"{"):
            say("ready", hosts)
        elif line.startswith(b"+"):
            state = json.dumps(json.loads(line[1:]))  # the orders' own Seq and Barrier
            say("state", [host for host in hosts if host not in silent], lambda host: state)


nodes = next((a.removeprefix("--nodelist=") for a in arguments if a.startswith("--nodelist=")), None)
if command == "squeue":
    print("slurm 24.11.5" if "--version" in arguments else f"7 n[1-{HOSTS}] {HOSTS} NO 7")
elif command == "sinfo":
    for i in range(1, HOSTS + 1):
        print(f"n{i} 127.9.{i >> 8}.{i & 255} 1")
elif nodes and "treecache" in arguments:
    bootstrap = arguments[arguments.index("treecache"):]
    with open(nodes if nodes.startswith("/") else os.devnull) as names:
        play_agents(names.read().split() or [nodes], bootstrap[1], int(bootstrap[3]), bootstrap[8] == "0")
elif nodes:
    with open(home + "/asked", "a") as asked:
        print(nodes, file=asked)
    sys.exit(1 if nodes in silent_hosts() else 0)
