#!/usr/bin/python3
"""compare.py NAME [RUN...]: starts rank.py on n2 in each way, behind the words of RUN, and leaves what it saw in seen/WAY.NAME."""
import os
import signal
import subprocess
import sys

name, run = sys.argv[1], sys.argv[2:]
mark = ["{treecache-exec}"] if run else []
srun = ["srun", "-N1", "-n1", "-w", "n2"]
driver = "import os, sys; os.execvpe('srun', sys.argv[1:], {k: v for k, v in os.environ.items() if not k.startswith('TREECACHE')})"
rank = "/shared/launches/rank.py"
# Each way, and whether it passes SIGUSR1 on.
ways = {
    "srun": ([*srun, rank], True),
    "srun-elsewhere": ([*srun, "-D/var", "--export=ALL,DATA=/var", rank], True),
    "srun-with-no-variables": ([*srun, "--export=NONE", rank], True),
    "srun-by-a-relative-name": ([*srun, "./launches/rank.py"], False),
    "srun-by-a-bare-name": ([*srun, "python3", "-S", rank], False),
    "behind-env": (["env", "A=/bin/srun", "nice", *srun, rank], True),
    "script": (["launches/mpirun.sh", *srun, rank], True),
    "driver": (["python3", "-c", driver, *srun, rank], True),
    "mpirun": (["mpirun", "--host", "n2", "-n", "1", "--bind-to", "none", rank], False),
    "marked": ([*srun, "nice", *mark, rank], True),
    "ssh": (["ssh", "n2", *mark, rank], False),
    "no-launcher": ([rank], True),
}
odd = {"i": "7", "name": "run7", "spark.master": "here", "BASH_FUNC_module%%": "() { :\n}", "PS1": "$ ", "IFS": ":", "GODEBUG": "x=1"}
environ = os.environ | odd


def start(line, *arguments):
    words = ["nohup", *run, *line, *arguments]
    return subprocess.Popen(words, env=environ, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)


for way, (line, passes_signals) in ways.items():
    with open(f"seen/{way}.{name}", "w") as seen:
        print("ending", start(line, "die", "two words", "", "mpirun").wait(), file=seen)
        with open("rank") as started_with:
            seen.write(started_with.read())
        os.remove("rank")
        if passes_signals:
            p = start(line, "listen")
            for said in p.stdout:
                if reply := {"listening\n": signal.SIGUSR1, "got one\n": signal.SIGUSR2}.get(said):
                    seen.write(said)
                    p.send_signal(reply)
            print("ending", p.wait(), file=seen)
            os.remove("rank")
