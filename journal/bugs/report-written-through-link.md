# `--report` and `--record` wrote through another user's link
Case: none. Section: 2. Status: fixed.

**Found by** a model, by reading the code.

**How it showed.** In a project's directory, a colleague's symlink under the report's name had the user's own file overwritten.

**Cause.** The name was opened like any other.

**Fix.** Another user's symlink or file is refused, before the job and again when it is written.

**Test.** `TestAReportIsNotWrittenThroughAnotherUsersLink`, seen to fail without the fix.
