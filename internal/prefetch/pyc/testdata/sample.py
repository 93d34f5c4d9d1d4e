# Compiled by each supported CPython:
#   python -c 'import py_compile as c, sys; c.compile("sample.py", "%d.%d.pyc" % sys.version_info[:2], "sample.py")'
# From 3.15 on, "lazy import later" is added as a last line.
"""A module with every kind of constant, and imports in every kind of place."""
import plain, dotted.name as alias
from typing import TYPE_CHECKING

CONSTANTS = (None, True, ..., 1.5, 2j, 10**30, -(10**30), b"bytes", "naïve", "long " * 99)


def function(x):
    from in_function import shared, names

    return x[1:2] in {1, 2, 3}


class Class:
    import in_class


if TYPE_CHECKING:
    import in_branch
else:
    import in_other_branch

from . import shared, names

try:
    from ..tried import *
except ImportError:
    import in_handler

if alias is None:
    raise ImportError

import last
