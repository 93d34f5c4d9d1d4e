# A shared save published a file that an ACL opened only to the saver
Case: `operator-public-save-opens-private-file`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A stranger read a colleague's private file from a `--public` snapshot. In a second form, the directory's default ACL added readers to a `--group` snapshot.

**Cause.** The saver's own rights were added to the mode that was checked. And the draft kept the ACL that it inherited, whose mask the `chmod` raised.

**Fix.** Entries have their true modes, and the check also [reads each ACL](save-ignores-denying-acl.md). A draft loses any inherited POSIX or NFS 4 rule that names someone. A shared snapshot does not carry the saver's own rights. An ACL on the last version is no longer copied, since its readers were never checked: such a save asks for `--group` or `--public`.

**Test.** `TestAFileThatOnlyTheSaverIsGrantedIsNotShared`, `TestASharedSaveGoesByACLs`, `TestSharedSavesOnRealNFS`, seen to fail without the fix.
