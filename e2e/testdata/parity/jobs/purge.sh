#!/bin/bash
# A script two levels down purges the modules, and must then get the package that one of them hid.
export PYTHONDONTWRITEBYTECODE=1
mkdir own
echo 'print("2.0")' >own/greeting.py
echo 'bash inner' >outer
# shellcheck disable=SC2016 # for the rank's shell
echo 'module purge; PYTHONPATH=$PYTHONPATH:own python3 -c "import greeting"' >inner
$RUN srun -N1 -n1 -w n2 python3 -c 'import subprocess; subprocess.run(["bash", "outer"])'
