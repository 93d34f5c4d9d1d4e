"""One rank of the short-import workload."""

import json
import os
import sys

import pandas

wrong = []
if (got := pandas.Series([1, 2, 3, 4]).groupby([0, 1, 0, 1]).sum()[1]) != 6:
    wrong.append(f"pandas gave {got}, not 6")

top = json.loads(os.environ["WORKLOAD_TASK"])["Top"]
if sys.prefix != top or not os.path.ismount(top):
    top = os.environ.get("TREECACHE_PREFIX", "") + top
loaded = {m.__file__ for name, m in list(sys.modules.items()) if name != "__main__" and vars(m).get("__file__")}
wrong += [f"{path!r} was loaded from outside {top!r}" for path in sorted(loaded) if not path.startswith(top + "/")]

print(json.dumps({"wrong_answers": len(wrong), "first_wrong_answer": "".join(wrong[:1]), "files_read": len(loaded)}))
