# A second with `/dev/shm` full spent a listing's three fetches
Case: `full_shm`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** Each new root fetched the listing, and could not record it.

**Cause.** The ledger had nowhere else to grow.

**Fix.** It moves into the cache process meanwhile. See [full-shm](../full-shm.md).

**Test.** `TestAFullFileSystemOnAnyNodesCostsNoFetchAndNoRoot`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
