# The first user closed a new packs directory to all others

Case: `first-user-closes-packs-dir`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With one `packs-dir` for a whole centre, only the first user kept packs.

**Cause.** Missing directories above the user's own were made with mode 700.

**Fix.** One that is made in a directory like `/tmp` is as open as that is. Each user's own stays private.

**Test.** `TestANewDirectoryIsAsOpenToOtherUsersAsTmpIs`.
