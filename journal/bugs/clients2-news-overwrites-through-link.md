# An agent overwrote the user's file through another user's link
Case: `clients2-news-overwrites-through-link`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of launchers and clients.

**How it showed.** Another user made the launch's `-news` directory, with a symlink in it. When the connection to the launcher dropped, the agent wrote its news there.

**Cause.** The failure to make the directory was ignored.

**Fix.** The agent writes only if the directory passes `owned.Private`. Otherwise the launcher takes the host for lost under its ranks, and fails the job.

**Test.** `TestAnAgentWritesNoNewsThroughAnotherUsersLink`, seen to fail without the fix.
