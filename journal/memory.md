# Where a node's memory goes

The root's node took up to 177 MiB of anonymous memory for full `stack` from a snapshot, against a target of 150. I sampled each process,
and took heap profiles at each one's peak. I had expected the manifest and the image's layout to be most of it. They are 12 MiB.

| 2 nodes, as root | MiB | of which |
|---|---|---|
| front | 97 | 33 of decoded frames; 20 of reply buffers, for which the collector keeps half as much again |
| the root's cache process | 80 | about 55 of buffers: each of up to 28 reads has one for storage and one for the sealed item |
| another node's | 20 | |
| warmer | 16 | |

Large replies now use [the buffers outside the heap](buffers.md), and half as many frames are kept. Two runs each, in turn:

| the busiest node, anonymous MiB | before | now |
|---|---|---|
| `stack`, 2 nodes | 176, 175 | 151, 145 |
| `stack`, 8 nodes | 150, 145 | 131, 125 |
| `import`, 1 node | 114, 120 | 86, 84 |

The times were within their noise, which was about 15%. Replies of up to 128 KiB stay in the heap. Hundreds of those can wait at once, and
would in time have touched all of as many large buffers.

The root could seal an item in the buffer that it was read into, but the header's length is not known until after the read. It now seals only four chunks at once. From a snapshot on 3 nodes its
node then took 118 and 120 MiB, against 141 and 139, in the same time.

With 400,000 live files a front holds 35 MiB of inodes and 20 of nodes, and the root 13 of ledger and 19 of listings. The kernel forgets no inode
until memory is short, so the front's part cannot be bounded without telling it to, which was not tried.

The root's record of a launch's order held 12 MiB of paths. It now keeps only how each differs from the one before.
