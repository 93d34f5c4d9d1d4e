# On FUSE storage, a guess at a subdirectory that hangs blocks the job's own output beside it
Case: `hung-name-blocks-output`. Group: `later`. Status: limit.

It is what remains of [`core-one-hung-name-blocks-directory`](core-one-hung-name-blocks-directory.md), which an independent tester (a model) found.

**Trigger.** The working directory has a subdirectory whose lookup hangs, because the volume behind it is down. No rank names it. A rank on the root's machine creates a file beside it.

**Cause.** The root lists the directories below the working directory early, since output would soon leave them unprovable. The kernel holds the parent's lock during any first lookup, shared if it is a plain one, and to create a name takes it exclusively.
Later first lookups in that directory then wait behind the creation.

**Tried.** A plain lookup in place of the forced one freed the neighbours, and the output still waited. A lookup that the server has taken cannot be given up, and a listing does not show which names will hang.
Only never to look at a directory before ranks name it would end this. Jobs that write below their working directory [would then get `ESTALE`](../pins-at-planning.md).

An independent tester (a model) agrees, by running the script and by reasoning: nothing shows before ranks start which lookup will hang, so no launch can be refused for it.
