# After a job-wide SIGTERM, steps go on using the cache of `start`, and their errors no longer fail them

Case: `launch2-term-then-step-loses-error`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A script caught the signal and ran a last step, whose rank got `ESTALE`. The job exited 0.

**Cause.** The daemon of `start` took the signal for the job's end and left, so nobody heard the hosts any more.

**Fix.** In a job, the daemon stays until `stop` or until the job's script has ended.

**Test.** `TestAStartedCacheOutlastsASignalThatItsScriptCatches`, seen to fail.

**Tried and wrong.** Nothing else was tried.
