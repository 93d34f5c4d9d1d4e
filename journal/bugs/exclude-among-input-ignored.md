# `--exclude` does nothing for a directory beside the code that also lies among input
Case: `exclude-among-input-ignored`. Group: `past-the-cache`. Status: refused.

**Found by** the developer (a model) who fixed [`user-exclude-ignored`](user-exclude-ignored.md), of which it is the rest. It showed in the one run made.

**Tried and wrong.** A symlink there [hid input from walks](exclude-hides-input-from-walk.md).

**Now** the launch is refused, and says to drop the flag and write by an ordinary path. See [the rule](excluded-directory-is-skipped.md#the-rule).
