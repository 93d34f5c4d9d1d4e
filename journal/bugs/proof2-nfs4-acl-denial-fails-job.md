# On NFS 4, a private directory with an ACL gave `EIO` in place of `EACCES`

Case: `proof2-nfs4-acl-denial-fails-job`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** A mode of 0750 whose group bits were only a mask failed a member's job.

**Cause.** The fix of `leads-job-keeps-passing-denial` went by the mode, but for rules that deny by name.

**Fix.** The ACL is evaluated in order. A denial is a fault only if the ACL surely allows the user.

**Test.** `TestAnNFS4ACLExplainsADenialUnlessItSurelyAllows`, which replaces a test of the old rule. The case was seen to fail without the fix.
