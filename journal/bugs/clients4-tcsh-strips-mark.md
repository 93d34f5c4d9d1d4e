# In a csh script, `{treecache}/path` lost its braces, and ranks found no input

Case: `clients4-tcsh-strips-mark`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients and launchers.

**How it showed.** The README's line gave ranks `treecache/projects/data`. A glob found nothing, and the job exited 0.

**Cause.** csh expands braces around a single word.

**Fix.** A launch refuses an argument `treecache/A/B` if there is no `treecache` in the working directory and there is an `/A/B`, and says how to quote it.
It does not look at variables, nor at the steps that follow `start`.

**Test.** `TestAMarkThatLostItsBracesIsRefused`, seen to fail without the fix.

**Tried and wrong.** To take the word for the mark would be a guess at the user's argument. That was not built.
