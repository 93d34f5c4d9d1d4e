#!/bin/bash
# A rank has its launcher's arguments and variables, but for Slurm's and the cache's own.
export PYTHONPATH=$VIRTUAL_ENV/lib LD_LIBRARY_PATH=$VIRTUAL_ENV/lib DATA=$VIRTUAL_ENV/share PYTHONDONTWRITEBYTECODE=1
$RUN srun -N1 -n1 -w n2 python3 -c 'import os, sys
ours = ("SLURM", "SRUN", "TREECACHE", "PALS", "FLAGS", "RUN", "_")
print(sys.argv, sorted(v for v in os.environ.items() if not v[0].startswith(ours)))' "$DATA"
