# A shared save copied private files into a draft that everyone could read
Case: `operator-public-draft-leaks-private-files`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A killed `save --public` left a draft of mode 0644 that held a file of mode 0600.

**Cause.** The draft was shared first, and files were checked last.

**Fix.** A draft is private until it is published, after its last check. A save also closes any draft that an earlier release left open, and refuses storage that does not keep a private mode.

**Test.** `TestADraftIsPrivateAndAVersionCannotBeWritten`, seen to fail without the fix.
