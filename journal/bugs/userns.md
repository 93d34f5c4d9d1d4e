# In a user namespace `chgrp` fails. Copies silently lose their group

Case: `userns`. Section: 12. Status: limit.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** `cp -p` of a project's file gave a copy with the user's own group.

**Cause.** Without privileges a user namespace maps one group.

**It is also a leak.** `cp -p` of a project's file with mode 640 gives a copy that all of the user's primary group can read. A directory with `g+s` helps only if it has the file's own group.

**Why no fix exists.** Only a mount can show a tree at its own path, and an ordinary user may mount only in a user namespace. Without `CAP_SETGID` outside it, Linux lets `gid_map` hold one line, for the writer's own group (user_namespaces(7)).
`newgidmap` adds only what the centre has put in `/etc/subgid`. An unmapped group cannot be named, so `chown` gives `EINVAL`, which `cp -p` passes over.

**What was done.** By [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group enters one only with `--in-place`. This row is now that flag's limit.

**Test.** The script still shows it. `TestACopyKeepsItsGroupUnlessTheUserAsksForInPlace` shows that `--software` and `--snapshot` keep the group, also in a directory with `g+s`.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
