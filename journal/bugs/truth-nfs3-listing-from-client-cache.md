# On NFS 3 a stale listing in the client's cache made files "not found"

Case: `truth-nfs3-listing-from-client-cache`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** In 5 to 16 of 100 directories the last file gave `ENOENT`, in that job and, through the memory, in later ones.

**Cause.** The client renews a listing only if the directory's times have moved, and two changes in one tick share a stamp.

**Fix.** The directory's cached pages are dropped before shared storage is listed, so every listing asks the server. Memories have a new version, so those of earlier
builds are not used.

**Test.** `TestListingIsNotTakenFromTheClientsCache`, seen to fail without the fix.
