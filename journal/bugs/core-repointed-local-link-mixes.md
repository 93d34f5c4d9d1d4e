# On several machines, a local symlink that was repointed during the job led to the new release
Case: `core-repointed-local-link-mixes`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Such a link was read as it then was, and never pinned.

**Fix.** The planner pins those that it passes. Any other gives `ESTALE` if it is newer than the job.

**Test.** `TestALocalLinkThatIsRepointedDoesNotLeadToItsNewTarget`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Cost.** A root whose machine has made its links since the plan, as at a boot, refuses those that nothing names.
