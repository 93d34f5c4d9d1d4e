# A relative symlink to the node's own disk failed, and a venv was skipped
Case: `reports-relative-link-to-node`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of other projects' bug reports.

**How it showed.** On two hosts, a venv whose Python was `../../../../usr/bin/python3.11` was passed over for the system's.

**Cause.** Relative targets stayed under the prefix, where local disks are not served.

**Fix.** By the prefix, a link whose leading `..` take it to the machine's own files reads as the absolute path. The front does that, so it holds for saved snapshots too, and in place the text stays true. A `..` further on in a target is not examined.

**Test.** `TestARelativeSymlinkLeadsToEachNodesOwnFiles`, seen to fail without the fix.
