# If the planner mounts storage by another address than the nodes, one new file makes a directory of `--path` give ESTALE
Case: `core-other-address-drops-pins`. Group: `later`. Status: open.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless error
- Promise: C4, C3.
- Trigger: The mount's source differs, as for a login node on another network. The directory gains a file between `plan` and the nodes' start. With `run`, the root's early listings should narrow this to a race (not run).
- Shows: The listing and a missing name give ESTALE. 3 of 3 runs; the control passed each time.
- Cause: pins.go:find needs the same `identity`, which has the source, so the root ignores the pins. description.shows accepts that same mount.
- A fix to try: Accept a pin where the description shows the mount and the inode matches.
- Against that fix, by the code: another server at the same path is accepted too, and the tops of two file systems often have one inode number. The planner's listing would then be served for other storage, with no error. It was not built.
- A change time in nanoseconds, beside the inode number, would tell other servers apart. It would not tell a clone, whose files would then mix with the planner's pins in silence. That was not built either.
