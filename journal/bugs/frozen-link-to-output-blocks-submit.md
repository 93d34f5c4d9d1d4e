# A link to results that were being written kept a job from being submitted

Case: `frozen-link-to-output-blocks-submit`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A run was writing its log beside a copy of its script, and `submit` said to try again.

**Cause.** Since 2b59af1c, one script near its top had a linked directory saved whole.

**Fix.** [A linked directory stays wholly live](../outline.md#symlinks), unless it is a package or an environment links to it.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
