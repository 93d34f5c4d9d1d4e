#!/bin/bash
# The user's own modulefile names their source and their data. Each step resumes from what the last wrote there.
export PYTHONDONTWRITEBYTECODE=1
mkdir -p modulefiles ../mine/{lib/python,share}
echo "prepend_path('PYTHONPATH', '/shared/fs/mine/lib/python') setenv('MINE_DATA', '/shared/fs/mine/share')" >modulefiles/mine.lua
echo 0 >../mine/lib/python/step
cat >../mine/lib/python/resume.py <<'END'
import os, pathlib
state, data = pathlib.Path(__file__).with_name("step"), pathlib.Path(os.environ["MINE_DATA"])
step = int(state.read_text()) + 1
pathlib.Path("/shared/fs/mine/lib/python/step").write_text(str(step))
pathlib.Path(f"/shared/fs/mine/share/{step}").touch()
print(step, len(os.listdir(data)))
END
module use modulefiles
module load mine
# shellcheck disable=SC2086 # a list of words
[[ -z $FLAGS ]] || eval "$(treecache start $FLAGS)"
for _ in 1 2 3; do ${RUN:+treecache run --} srun -N1 -n1 -w n2 python3 -m resume; done
[[ -z $FLAGS ]] || treecache stop
