# At a site, the Apptainer recipe lost input that is an absolute symlink
Case: `reports-container-loses-linked-input`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The container found 1 input of 4.

**Cause.** Such a link leads through `/treecache`, which the container lacked.

**Fix.** The recipe binds the prefix too.

**Cost.** None.

**Test.** The case, which takes its binds from the recipe, was right 5 times of 5. The project has no test of its own for it.
