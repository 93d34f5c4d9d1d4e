# Where is the prefix of a launch that cannot have /treecache?

**Problem.** At a site, a launch on shared nodes, from a login node, or beside another launch had its prefix in `/tmp`. A user who had seen that prefix in `ps` could [make it on another machine](bugs/seen-prefix-runs-strangers-program.md), and a saved path then ran their program.
Only root can keep a name for one user. It may walk no user's path, no job may drain a node, and `site.conf` must not need a new line.

**Decision.** Each user gets `/run/treecache/users/UID`, a tmpfs of 16 MiB and 65,536 names, in a directory of root's. It takes the place of `/tmp/treecacheUID` on every machine that has `site.conf`, with no way back to `/tmp`.
It holds mount points, sockets and locks. The cache's file stays in `--tmp-dir`, where it now has no name from the start.

## What holds the directories

Only the last row was built this time.

| option | trouble |
|---|---|
| refuse every launch that cannot have `/treecache` | no cache on shared nodes, or under `salloc` |
| one tmpfs for all users | one user can fill it for all (reported of an earlier try, and not repeated) |
| one tmpfs with no limit | a user can leave a node's memory full after their job |
| directories under `/var/lib` | a user can fill a disk that the node needs, which can drain it |
| a directory of root's in `/tmp` | epilogs empty `/tmp`, and a private `/tmp` hides it |
| a symlink from root's directory into `/tmp` | `realpath` and `getcwd` give the name in `/tmp` again |
| **a tmpfs for each user** | a mount for each user who has come, until it is removed |

## Who makes them

- **The prolog**, for every job. A job's own mount namespace may show no later mount, and the view's service cannot start while a job has `/treecache`. A failure is only logged.
- **The view's service**, for login nodes and `ssh`. A user connects to its socket, and it goes by `SO_PEERCRED`. It reads nothing, so there is no input to get wrong. It refuses the IDs of `/etc/subuid`, with which one user could ask for 65,536 mounts. Ranges that only a directory service knows are not covered.

Root goes by the mount table, and never looks into such a directory, since its user can put a FUSE mount over it. The parent has mode 711, so no user can hold the lock that root takes on it.

## When they go

The epilog of a job that had the node to itself unmounts all that are idle. On shared and login nodes they stay until then, or until a reboot: there an epilog could take one from a job whose prolog has just made it.

The first version unmounted other users' in the prolog, and so left the job's own. `TestHelperLeavesNothingAndKeepsOthersOut` caught that. The empty mount point still stays, since `rmdir` would also unmount it in a suspended job's namespace.

## One lasting name

Jobs on shared nodes had a new prefix each time, so caches that go by a path, such as `torch.compile`'s, always missed. They could not have the lasting name: it was a secret from the home, which also guards `/tmp` on machines with no site, and a shared node shows its mounts to all.
A third secret would have served. But no other user can make a name here, so the name is now `same/site` for everybody, and the home is not read. The first launch on a node takes it, and one beside it gets a temporary prefix.

That second launch can follow a stored path into the first one's view, which may be older than its own. Two launches in one job, or on a login node, always could. The mount cannot turn it away, since the kernel answers from its own cache. The manual states it as [a limit](bugs/stored-path-leads-to-siblings-view.md).
`torch.compile` itself was not run: the test checks that the path is the same, and that a stored path works.

## Costs

- A site must restart `treecache-view` once. Until then launches outside jobs are refused, unless they can use a directory that a prolog has made.
- A job that has whole nodes and began before the upgrade has no such directory, and the service cannot start under it. Its next `treecache run` is refused, as an independent tester (a model) saw. The changelog says to drain first.
- Paths that were saved under `/tmp/treecacheUID` at a site no longer work.
- A launch cannot mix machines with and without an installation, since the prefix has one name on all. A host that differs from the launcher fails with that reason.
- Under `unshare -r` the user's number is another, so the launch is refused. An independent tester (a model) ran that. Under `unshare -c` it works.
- Containers that bind `/tmp` by default no longer see such a prefix without `--bind {treecache}`, which the recipe has.

**Tests.** `e2e/site_prefix_test.go`, with two users.
