# With the manual's line for a shell script, `--software .` cached nothing

Case: `wrapper-line-leaves-own-code-uncached`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** `rank.sh` ran `python train.py` from storage, and got an edit that was made after the start. The launch said "cached".

**Cause.** The script itself gained the prefix, so its directory counted as cached.

**Fix.** A launch refuses a rank that is a shell script and starts on storage in a directory of `--software`. The manual's line has `{treecache-exec}`. `treecache local`, and a script that starts steps itself, are not refused: they still read from storage whatever they start by a relative path.

**Test.** `TestNamedCodeIsRunOnlyByCommandsThatAreKnownToLoadItThroughTheCache`.
