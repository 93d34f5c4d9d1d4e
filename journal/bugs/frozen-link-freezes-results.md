# A linked directory of results was frozen

Case: `frozen-link-freezes-results`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A run had left a copy of its script there. The next job resumed from an old checkpoint, with exit 0.

**Cause.** Since 2b59af1c, one script near its top had a linked directory saved whole.

**Fix.** [A linked directory stays wholly live](../outline.md#symlinks), unless it is a package or an environment links to it.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
