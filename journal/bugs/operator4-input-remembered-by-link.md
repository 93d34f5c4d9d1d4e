# `--software . --path .` remembered the input, if a symlink led to the directory

Case: `operator4-input-remembered-by-link`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, and of two users on one node.

**How it showed.** From `~/project`, a link to the lab's directory, the input was copied into the user's memory.

**Cause.** The real path of the software was compared with the given path of the input.

**Fix.** Both are real paths.

**Test.** `TestSoftwareThatIsAlsoNamedAsInputIsNotRemembered`, seen to fail without the fix.

**Tried and wrong.** Treating `--preload` the same way. To preload the software itself is meant to keep its memory, and an older test said so.
