# If storage's listings have no file types, `du` on four nodes uses up the input's fetches, and its first read gives EIO
Case: `core-untyped-listing-stat-spends-fetches`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: C10; edge-cases.md ("Calls of `stat` ... do not count"); prefetch.md (`du` brings content only up to a quarter of the cache).
- Trigger: No fault. Listings give DT_UNKNOWN (here ext4 without `filetype`; NFS 3 without READDIRPLUS should too, but was not run). Four nodes in turn run `du` on 480 MB of small files that outgrow the caches.
- Shows: The fourth `du`, and then the first read, get EIO for about 1,100 of 1,600 files. The control (with types) passes. 3 of 3 runs; the control passed each time.
- Cause: view/stat.go:getEntry asks for attributes alone only if the listed type is DT_REG.
- A fix to try: Ask for a stat for DT_UNKNOWN too, and for the entry only if it is no regular file.
