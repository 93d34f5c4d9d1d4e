# Under `salloc`, `{treecache}` in a search path stops or fails a good job
Case: `steps2-salloc-search-path-fails`, and `launch2-salloc-library-path-fails-job`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `timeout srun` exits 126, or `stop` fails though every rank was served.

**Cause.** [A fix](clients-salloc-script-finds-no-input.md) bars the prefix on the login node, and counts each try. The launcher's own searches try it there, since variables are filled in for the launcher as well as for its ranks.

**Fix.** None yet. That fix stays, since this failure is loud and the old one was a silent wrong result. Leaving the variables to the ranks' wrapper is untried.
