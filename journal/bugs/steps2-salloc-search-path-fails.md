# Under `salloc`, `{treecache}` in a search path stops or fails a good job
Case: `steps2-salloc-search-path-fails`, and `launch2-salloc-library-path-fails-job`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `timeout srun` exits 126, or `stop` fails though every rank was served.

**Cause.** [A fix](clients-salloc-script-finds-no-input.md) bars the prefix on the login node, and counts each try. The launcher's own searches try it there, since variables are filled in for the launcher as well as for its ranks.

**Fix.** On a machine that is none of the hosts, a launcher whose ranks are all wrapped gets its search paths with `{treecache}` still in them. The ranks' wrapper fills it in. A script there is still given the prefix, and fails loudly if it searches it.

**Test.** `TestASearchPathWithThePrefixIsNotTriedOnALoginNode`, seen to fail.

**Tried and wrong.** To leave every variable unfilled would hand the literal mark to whatever is not wrapped, as a relative path that does not exist.
