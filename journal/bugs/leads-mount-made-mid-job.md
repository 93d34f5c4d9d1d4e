# A volume that was mounted over input during the job was served

Case: `leads-mount-made-mid-job`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** A rank got the new volume's bytes, whose stamps were old, with no error.

**Cause.** A root took in every new mount, and vouched for any mount point.

**Fix.** A mount is foreign if it lies within the job's shared storage and the description lacks it, or if the root's first table did. The root gives passing errors
there, so another may serve. Mounts that an automounter or an NFS, SMB, AFS or ZFS client may have made are exempt. So NFS that is mounted by hand on NFS is still not
noticed, nor is a mount outside shared storage that was made before that node first read storage.

**Test.** `TestMountThatIsMadeDuringTheJobIsNotServed`, seen to fail without the fix.
