# NFS that was mounted by hand inside NFS during the job was served
Case: `nfs-in-nfs-mounted-mid-job`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Any such mount was taken for the client's own.

**Fix.** One that shows another path of the same server is not. The client's own mounts were still served, by hand on NFS 3 and 4.2.

**Test.** `TestOnlyNFSThatShowsThePathWhichItCoversIsTheClientsOwnMount`, seen to fail without the fix. The case was right in 5 of 5 runs.

**What is left.** By the code, a mount of another server still passes for a referral. The rig has only one server, and a mount by its other name was refused rightly.
