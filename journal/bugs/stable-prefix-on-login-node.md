# On a login node, another user could make the job's prefix
Case: none. Section: 1. Status: fixed.

**Found by** a model, by reading the code.

**How it showed.** Under `salloc` a script is given the prefix, but only the compute nodes had made it. In the test, another user made it on the login node.

**Cause.** Only agents reserved names.

**Fix.** A launcher with no node beside it makes the launch's directory, and holds the stable name. A user's launches from one login node share that, and the last removes it. If a node of another job has it there, the prefix is temporary.

**Test.** `TestNobodyElseCanMakeThePrefixOnALoginNode`, seen to fail without the fix.
