# With one host down, `{treecache-exec}` failed on healthy hosts behind `ssh`
Case: `clients-late-host-breaks-exec-mark`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** `ssh n2 {treecache-exec} PROGRAM` waited 25 s and exited 125, when n3 was down.

**Cause.** The waiting shell's script is one word. ssh joins its words, and the far shell ran that text as its own.

**Fix.** The word is now `$1 'SCRIPT'`, and the shell's first argument is `eval`. Passed on as it is, that evaluates the script. A shell in between has no `$1`, and only takes the quotes off. Behind two shells it is an error.

**Test.** `TestEachWayToLaunchIsTheSameWithAndWithoutTheCache`, seen to fail without the fix.

**Tried and wrong.** Plain words with no shell would not do: the shell also checks that the directory on a lost host is the user's own.
