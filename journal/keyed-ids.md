# Can two paths be one item?

They could. An item's ID was an unkeyed XXH3 of its path, and anyone who can name files can make XXH3 collide. Two such names in one directory both gave the first file's bytes.

| option | verdict |
|---|---|
| SHA-256 with no key | The ledger keeps only 64 bits of an ID, and a collision of those takes 2^32 tries. |
| HMAC-SHA-256 or keyed BLAKE3 | Sound, but an ID is computed several times for each request, and both cost several blocks for a short path. Not measured. |
| **SipHash-128 under a secret of the job (kept)** | It is the usual keyed hash for tables whose keys an adversary picks. The key is made afresh for each job, so names cannot be prepared. |

The path is hashed once, and the result keys a second hash of the kind and index. An ID's last four bytes still count up along a file, so that chunks take turns on stripes and keepers.
Placement now differs from job to job. The simulations use the zero key, and so stay repeatable.

## Other hashes

| where | stands for identity? |
|---|---|
| a snapshot's chunks | Yes, by BLAKE3. Its frames' XXH3 only detects damage. |
| an item's digests | No. They detect damage. |
| the kernel's inodes | They were found by probing from an XXH3. They now have a map of their own, by inode number and a hash of the attributes under a random seed. |
| the inode numbers that ranks see | They are unique within a volume. Between volumes they differ by a hash of the mount, which a user does not choose. |
| the names of memories, traces and an overlay's mark | A collision gives a hint for other software, whose every record must still be proved, or an overlay that changes no answer. |
