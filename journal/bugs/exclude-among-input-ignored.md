# `--exclude` does nothing for a directory beside the code that also lies among input
Case: `exclude-among-input-ignored`. Group: `past-the-cache`. Status: open.

**Found by** the developer (a model) who fixed [`user-exclude-ignored`](user-exclude-ignored.md), of which it is the rest. It showed in the one run made.

**Why it is open.** A symlink there was tried, and [hid input from walks](exclude-hides-input-from-walk.md).

**Test.** `testbed/known/testdata/exclude-among-input-ignored.sh`.
