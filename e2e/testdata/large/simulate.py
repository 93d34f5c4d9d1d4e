"""Usage: simulate.py OUTPUT. Each rank adds a line to OUTPUT/result."""
import os
import sys

import physics

os.makedirs(sys.argv[1], exist_ok=True)
with open(sys.argv[1] + "/result", "a") as result:
    result.write(physics.answer + "\n")
