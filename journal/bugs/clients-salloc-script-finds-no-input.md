# Under salloc, a script found no input under the prefix, and exited 0
Case: `clients-salloc-script-finds-no-input`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A loop over `{treecache}/data/*.in` ran no case.

**Cause.** The script runs on the login node, which has no node, and nothing was at the prefix.

**Fix.** The launcher bars the prefix there with symlinks that give `ELOOP`. A glob swallows that too, so a script's job fails if one of the links has gained an access time. Scripts that only pass the prefix to their steps work as before.
With `noatime` the error is given but not seen. Two scripts that share the stable prefix on one login node fail together.

**Test.** `TestAScriptThatTriesThePrefixOnALoginNodeFails`, seen to fail without the fix.

**Tried and wrong.** A link to `/` would have made the case pass, but it accepts writes and shows new bytes.
