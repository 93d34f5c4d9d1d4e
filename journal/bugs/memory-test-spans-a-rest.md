# A test of damaged memories failed now and then on a busy machine

No case. Section: 13. Status: fixed.

**Found by** a run of CI under load.

**How it showed.** `TestDamagedMemoryCostsOneLaunch` damaged the first segment, and the launch then read nothing from storage.

**Cause.** A pause of 2 s ends a segment. The first was then so small that it had been fetched before the damage. With the pause set to 1 ms, the test failed in that way 6 times in 3 runs.

**Fix.** The tests' scribe writes one segment, and has all the time that it needs to finish. The test of a killed job keeps the real times.

**Test.** The same test, with its assertions unchanged.
