# A job that froze conda's base was told that it had changed

Case: `unchanged-conda-base-said-changed`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The message came though nothing was touched.

**Cause.** The snapshot leaves out `envs` and `pkgs`, and was compared with a listing that has them.

**Fix.** What the record leaves live is dropped from that listing.

**Test.** `TestCondasBaseIsNotSaidToHaveChangedUntilItHas`.
