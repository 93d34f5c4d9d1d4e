# One failed automount made a project "not found" for the rest of the job

Case: `leads-failed-automount-lasts`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** An export was away when the root first asked. Afterwards healthy nodes got `ENOENT` for it.

**Cause.** An automounter says `ENOENT` both for a name that its map lacks and for a mount that has failed, and the root published that.

**Fix.** Such a miss is a passing `EIO`. So a name that an automounter truly lacks is an error too. The exceptions are names that programs seek in every ancestor, such as
`lib`, `pyvenv.cfg` and those with a leading dot: an error there would fail every Python job under `/home`. A failed mount of such a name still reads as missing.

**Test.** `TestAutomountersWordValidatesNoMissOfWhatCouldBeAMount`, seen to fail without the fix.

**Tried and wrong.** Having another node confirm the miss was dropped on paper: while an export is away, all nodes agree.
