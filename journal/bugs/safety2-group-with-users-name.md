# A group with the user's name passed for private, though it had other members
Case: `safety2-group-with-users-name`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the fixes for other users and saved work.

**How it showed.** A `--tmp-dir` of mode 0775 was accepted, and a member of the group swapped the launch's program.

**Cause.** The first check of such places went by the group's name alone.

**Fix.** It must also be the user's primary group, with no other member in `getent group` or `/etc/passwd`. A directory service's must have the user's number too, since those need not list whose primary group it is.

**Test.** `TestAGroupWithTheUsersNameAndOtherMembersIsNotPrivate`, seen to fail without the fix.
