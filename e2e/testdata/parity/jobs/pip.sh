#!/bin/bash
# The package must go to the environment, or nowhere and with an error.
export PYTHONDONTWRITEBYTECODE=1
mkdir extra-1.dist-info
printf 'Metadata-Version: 2.1\nName: extra\nVersion: 1\n' >extra-1.dist-info/METADATA
printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n' >extra-1.dist-info/WHEEL
touch extra.py extra-1.dist-info/RECORD
python3 -m zipfile -c extra-1-py3-none-any.whl extra.py extra-1.dist-info
rm -r extra.py extra-1.dist-info
$RUN srun -N1 -n1 -w n2 python3 -m pip install -q --no-index --no-cache-dir --no-compile extra-1-py3-none-any.whl || echo refused
rm extra-1-py3-none-any.whl
find /shared/fs/{home,conda,base,project} -name extra.py 2>/dev/null | cut -d/ -f4 || true
