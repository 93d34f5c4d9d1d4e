# A program that an ACL shared could not be read on a `noexec` mount

Case: `proof2-acl-on-noexec-unreadable`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** `cat` gave `EIO`.

**Cause.** The kernel denies the right to execute there, the ACL contradicted that, and so it counted as a fault.

**Fix.** That right is not asked about on such a mount.

**Test.** `TestAProgramThatAnACLSharesIsReadOnANoexecMount`, seen to fail without the fix.
