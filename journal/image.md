# How can all software be served as one image?

Live files, memories and saved snapshots reach a node in three ways. This is the design that makes them one. [The profile](stack-profile.md) gives its order:
a snapshot loses its time on the node, and the other two lose theirs in items that each cross the trees alone. Each step's own entry says what was built, and what it gained.

## The image

An **image** is a manifest and packs.

- The **manifest** has numbered records, one for each name. A directory's children have consecutive numbers.
- A **pack** is about 1 MiB of compressed frames, and is the unit that links carry and caches hold. A frame has at most 128 KiB of content and its own checksum. Small files share frames.
- Packs lie in order of use, as far as that is known.

A snapshot of format 1 is already such an image. Its packs are the 1 MiB ranges of its file, so it needs no conversion and no new format. `internal/image` reads it.

| launch | the root sends | this deletes |
|---|---|---|
| saved snapshot | the manifest, and packs | the front's own buffers, goroutines and lookups for each MiB and file |
| second | the memory's packs, and a **proof** for each run of 64 names in order of use ([built](proofs.md)): a bitmap of the records that storage still matches. Only a record that has changed is then an item of its own | a stat item for each file, and the hurrying of each |
| first | for each step of guessed files, one pack with their entries and compressed content. What a rank waits for still goes alone, at once | an item for each small file; compressing the memory afterwards, since the memory is those packs |

A pack of a first launch is made of fetches that the ledger has counted one by one, so the limit of three does not change. A pack may be named by the hash of its frames' checksums, which the manifest has.
A node could then keep it for the next job. Nothing needs that name until packs outlive a job, so until then a pack is named as any range is.

## The node

All three kinds of launch use the same path from the cache to the ranks. So a gain there is a gain for all, and a new source has only to be a `view.Node`.

1. **A miss is one probe.** Each directory has a small filter of its names. The reader asks it with the bytes of the kernel's request, and replies: no path, no lock, no deadline and no garbage.
2. **A step is filled frame by frame**, by a few workers that each keep one buffer in their core's cache.
3. **The warmer looks names up from their directory's descriptor**, in order of use, and has the kernel learn ACLs too.
4. **A searching rank shares its core with the reader**, while the job's other cores are kept awake.

## Node IDs, and a new front

A manifest's numbers cannot be FUSE's node IDs by themselves. Live files have no record, a file that a rank overtakes has two inodes, and a symlink can read differently in two namespaces.
So each mount has its own **table of records**: record n is the parent's number and a name, and n is the node ID. That is the manifest of the image as this kernel has seen it.

A new front can take over a dead one's connection if three things outlive the process. None needs privilege.

| what | where | what the new front does |
|---|---|---|
| the connection | the supervisor holds a descriptor | it reads on |
| the table of records | shared memory, written before the kernel hears of a record | it finds a record's node again when first asked, from its parent and name. Views never change, so that gives the same answer |
| requests that were read and not answered | the reader's inbox is shared memory, and a request moves to a slot there before the reader goes on | it answers them all. The kernel ignores a second answer |

A miss is answered from the inbox and never takes a slot, so it pays nothing for this. A record with no name is a file that was being filled. No rank can reach it, so it is dropped.

## What is built

The node's four changes are, and [their gains](node-costs.md) are measured. So is the table of records, though a lookup that finds a file still goes through the view's layers.
[A new front can take over](new-fronts.md). Packs have no names of their own.
A first launch's items are [compressed once, into the memory's frames](compressed-items.md). They are not gathered into packs.
