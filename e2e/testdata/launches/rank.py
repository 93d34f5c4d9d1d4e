#!/usr/bin/python3 -S
"""Leaves what it was started with in /shared/rank, and then listens for signals or dies, as its first argument says."""
import contextlib
import os
import signal
import sys

with open("/shared/rank", "w") as out, open("/proc/self/status") as status, open("/proc/self/environ") as environ:
    out.writelines(line for line in status if line.startswith(("SigIgn", "SigBlk", "Umask")))
    print("arguments", sys.argv[1:], "of", sys.orig_argv[:3], "in", os.getcwd(), file=out)
    print("descriptors", sorted(os.listdir("/proc/self/fd")), file=out)
    out.writelines(sorted(f"variable {setting!r}\n" for setting in environ.read().split("\0")))
    with contextlib.suppress(ChildProcessError):
        print("a child", os.waitpid(-1, os.WNOHANG), file=out)

if sys.argv[1] == "listen":
    wanted = [signal.SIGUSR1, signal.SIGUSR2]
    signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
    print("listening", flush=True)
    while signal.sigwait(wanted) == signal.SIGUSR1:
        print("got one", flush=True)
    sys.exit(7)
os.kill(os.getpid(), signal.SIGTERM)
