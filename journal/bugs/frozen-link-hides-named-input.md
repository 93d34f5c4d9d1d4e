# Input that `--path` named was frozen, if the code linked to a part of it

Case: `frozen-link-hides-named-input`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The data set had a `download.sh`. The job read labels that had since been corrected, with exit 0.

**Cause.** Since 2b59af1c, one script near its top had a linked directory saved whole.

**Fix.** [A linked directory stays wholly live](../outline.md#symlinks), unless it is a package or an environment links to it.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
