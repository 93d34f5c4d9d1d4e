#!/bin/bash
# A step makes a venv, which is used after the job.
export PYTHONDONTWRITEBYTECODE=1
$RUN srun -N1 -n1 -w n2 python3 -m venv --without-pip made
made/bin/python3 -c 'import sys; print(sys.base_prefix)'
