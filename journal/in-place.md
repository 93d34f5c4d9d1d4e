# Putting the cache over the original path

This is the first design. [The relay](relay.md) replaced its bind, and [the search for software](finding-software.md) its warning of leaks.

## The problem

A venv's script starts `#!/projects/venv/bin/python`, and from there on nothing goes through the prefix.
Nothing fails, so nobody notices until storage does. The paths cannot be rewritten, since ranks must see
storage's exact bytes.

## Entering the namespace

All ranks of a node need the same namespace, because MPI's single-copy transfers fail between user
namespaces. The kernel lets only a process with one thread join a user namespace, and no Go program is one.
Only the last of these was built.

| option | why not |
|---|---|
| a C constructor, as runc has | needs cgo, and the binary is static |
| a server in the namespace that forks ranks | the rank would not be the scheduler's child, and would lose its cgroup, binding and descriptors |
| `nsenter`, then a shell to `cd` | dash drops exported bash functions, such as `module`; `nsenter --wd` opens the directory outside, and `--wdns` is newer than RHEL 9 |
| `nsenter`, then treecache again to `chdir` and `exec` | chosen: one process throughout |

`nsenter` is linked dynamically and starts outside the namespace, so with an environment's
`LD_LIBRARY_PATH` every rank would search storage for libc. The loader's variables cross it under other
names. No process stays to hold the namespace: the supervisor keeps descriptors of it.

## Proof

Four hosts each have a stand-in client of their own, mounted over the environment's path. Each runs an
activated environment in place. Operations by client:

| environment | the root's host | each other host | most fetches of one item |
|---|---|---|---|
| venv, with a shebang and a `.pth` file | 49 | 0 | 1 |
| conda-forge, `f2py -v` and `import torch` | 7,693 | 0 | 1 |

There the path is a mount point. One that lies deeper in storage costs each node the lookups of its ancestors.

## Warning of leaks

The plan was for the launcher to sample the environment straight from storage. But the root then fetches
the same listings and files, which makes two fetches with no fault. So node 0 samples through its own
mount, while ranks run. The warning comes a moment after the start and not before it.

## No fusermount

An ordinary user with `/dev/fuse` and user namespaces could mount with no `fusermount`, if the whole job
ran in a namespace. That was not built. A mount made there can name only the one mapped user and group, and
the kernel checks permissions against what it names. By that reasoning a project directory that is open
to the user through another group would be refused, which is a wrong answer on the most usual kind of tree.
