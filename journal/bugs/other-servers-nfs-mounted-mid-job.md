# NFS that is mounted by hand inside NFS during the job is served, if it names another server
Case: `other-servers-nfs-mounted-mid-job`. Group: `weak-proof`. Status: open.

**Found by** the author of the fix below.

**Cause.** In the mount table it looks like a referral, which the client mounts at its first use. It is what [that fix](nfs-in-nfs-mounted-mid-job.md) leaves. No fix has been tried.
