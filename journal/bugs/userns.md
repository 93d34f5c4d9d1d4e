# In a user namespace `chgrp` fails. Copies silently lose their group

Case: `userns`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** `cp -p` of a project's file gave a copy with the user's own group.

**Cause.** Without privileges a user namespace maps one group.

**It is also a leak.** `cp -p` of a project's file with mode 640 gives a copy that all of the user's primary group can read. A directory with `g+s` helps only if it has the file's own group.

**Why no fix exists.** Only a mount can show a tree at its own path, and an ordinary user may mount only in a user namespace. Without `CAP_SETGID` outside it, Linux lets `gid_map` hold one line, for the writer's own group (user_namespaces(7)).
`newgidmap` adds only what the centre has put in `/etc/subgid`. An unmapped group cannot be named, so `chown` gives `EINVAL`, which `cp -p` passes over.

**What was done.** By [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group enters one only with `--in-place`. This row is now that flag's limit.

**Two attempts at the leak failed.** Each was run once, by a user with a shared primary group and two projects.

| commit | attempt | result |
|---|---|---|
| 6bf840d3 | A seccomp filter makes `fchown` to an unmapped group give `EACCES`. | `cp -p` failed aloud, and left its copy at 600. But `cp -p` of a public file of root's failed too, which is plain use, and `sed -i` still opened its file to the primary group. |
| f2d3aaa4 | `--in-place` is refused to such users, who are sent to `sg PROJECT` to cache their modules. | It refused `true`, like any job that copies nothing. With one project's group as the primary, a copy of the other's file was open to the first. |

Not built: to answer each `fchown` and `fchmod` from outside the namespace, by seccomp's notifications, and take the group's rights from a copy that has lost its group. It would put a process of ours in the way of every rank's output.

**Test.** The script still shows it. `TestACopyKeepsItsGroupUnlessTheUserAsksForInPlace` shows that `--software` and `--snapshot` keep the group, also in a directory with `g+s`.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
