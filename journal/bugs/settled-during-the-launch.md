# A file was remembered if it had settled only by the time that it was read

Case: none. Section: 13. Status: fixed.

**Found by** a run of CI on an overloaded machine.

**How it showed.** `TestAFileThatHadJustChangedIsNotRemembered` took 83 s, and its second launch served the first one's byte.

**Cause.** The 40 s of rest were counted up to a moment after the read, which can be any time later than the read itself. That machine also keeps pages dirty for ten minutes, so the second store was not stamped.

**Fix.** They are counted up to the launch's instant. A page that stays dirty for longer than that is still [`mixed_versions`](mixed_versions.md).

**Test.** `TestAFileLastsOnlyIfItHadSettledAtTheInstant`, seen to fail without the fix. The older test is unchanged.

**Tried and wrong.** A first test slept through the rest of the 40 s. It would itself have failed on a slow machine.
