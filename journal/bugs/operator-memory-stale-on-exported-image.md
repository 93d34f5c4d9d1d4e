# A memory served old bytes from a rebuilt image that was exported or under an overlay

Case: `operator-memory-stale-on-exported-image`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A squashfs image was rebuilt with fixed times and one changed byte. The next launch read the old bytes, and exited 0.

**Cause.** Images were known by the type of the top mount alone, and only when writing a memory.

**Fix.** Each entry now says whether its change time may be a copy, and the one test, `storage.Unchanged`, then says no. The stamp is judged as well as the type: it is in whole seconds and no later than
the modification time, or is on an overlay, equal to that time and without a birth time. Lustre is exempt.
The cost: on other storage with whole seconds, a file that was written and never touched again is not remembered. An exported image whose times have fractions still cannot be told from a disk.

**Test.** `TestARebuiltImageIsNotServedAsItWas`, seen to fail without the fix. The stand-in's seeded trees looked just like such an image, so their change time is now a second after their modification time.
