# A fault turned a symlink in site-packages into one to real storage

Case: `core4-fault-sends-link-to-storage`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** While storage's reads stalled, a rank that read by the link had no answer for 50 s, and the link led to storage for the rest of the job.

**Cause.** That of [a changed target](core4-changed-link-target-served-live.md). The twin of a venv's surroundings made the same mistake: any error for a name there became a link to storage.

**Fix.** In both places a fault now fails the lookup. The case then gave `EIO` after 25 s, in five runs. A name beside a venv that is missing or has changed still leads to storage, since output goes there.

**Cost.** A path that a rank builds from `sys.prefix` to something beside its venv gives `EIO` while the cache cannot look that name up.

**Test.** `TestALinkWhoseTargetFailsLeadsToStorageOnlyIfThatMayBeSource` and `TestAFaultBesideAVenvIsNotTakenForALinkToStorage`, each seen to fail without its fix.
