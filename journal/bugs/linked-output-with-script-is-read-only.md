# A frozen job could not write to its linked directory of results

Case: `linked-output-with-script-is-read-only`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The directory had `plot.py` at its top, and the code was in place. A write by the ordinary path gave `EROFS`.

**Cause.** Since 4058b85b, a link in place led to the read-only prefix if its target had code at its top.

**Fix.** [A linked directory stays wholly live](../outline.md#symlinks), unless it is a package or an environment links to it.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
