# `submit` refused code that linked to a file in a directory of mode 711

Case: `link-into-unlistable-directory-blocks-submit`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It said that storage denies access to that directory.

**Cause.** The save must list the directory of each file.

**Fix.** By [the rule for symlinks](../outline.md#symlinks) the file stays live, and `submit` says so.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
