# Since 3248e8dc, unchanged input gives EIO on mergerfs with xattr=nosys or with branches out of sight
Case: `union-with-closed-branches-fails`. Group: `later`. Status: open.

**Found by** an independent tester (a model).

**Kind.** A right job fails. **Promise.** B9, and C6, by which such a mount is refused at the launch.

**Trigger.** mergerfs with `xattr=nosys`, or a job whose namespace has only the pool. Nothing changes.

**How it shows.** The launch is accepted and named directories work, but their subdirectories give `EIO`. Once in each form; the control and ee62eeb2 pass.

**Cause.** `freshNames` fails by design. Only edge-cases.md says so.

**A fix to try.** Refuse at the launch, and put the cost in the changelog.
