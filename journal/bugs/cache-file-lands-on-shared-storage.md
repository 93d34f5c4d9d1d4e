# The cache took shared storage for a local disk

Case: `cache-file-lands-on-shared-storage`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `/tmp` on a mock of ceph-fuse, reading 400 MiB wrote 399 MiB back to storage.

**Cause.** `RoomIn` took all but NFS and RAM for a disk.

**Fix.** A disk is a type that the table of file systems calls local, and that is not in RAM. On any other type the whole cache is in RAM, even with `--cache-size`, which is then capped at half of the job's RAM. `doctor` goes by the same rule.

**Test.** `TestOnlyATypeThatIsKnownToBeLocalIsADisk` and `TestChosenSizesLeaveTheDiskToTheJob`.
