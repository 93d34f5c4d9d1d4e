# One table of file systems

**Problem.** The product asked for a file system's type in some twenty files, and took any type that it did not know for honest shared storage.
mergerfs had its own code in the proof, and each patch there broke another case. And a FUSE server that answers a forced `stat` from its own memory
gave [old and new bytes with exit 0](bugs/server-keeps-attributes-mixes.md).

## Options

| option | result |
|---|---|
| Serve only types that are known to be good | An earlier trial, not repeated here, refused six of the scripts. It also refuses bindfs, which 56 scripts use, and every centre's unknown storage. It does not end the four cases in which FUSE only stands for NFS or GPFS. |
| Keep mending mergerfs | Three open bugs were left by its three fixes. One could not be mended without bringing [a silent one](bugs/union-branch-change-unseen.md) back. |
| **One table, which refuses what is known to be bad** | Chosen. `internal/fstype` has a row of traits for each type, and `TestOnlyTheTableKnowsTypesOfFileSystems` keeps such questions out of other packages. |

The move changed no decision for any other type, but that `doctor` now also calls ramfs memory. Commit 57faf446 has the code for mergerfs, in `internal/storage/union.go`.
The witnesses of `above.go` stay: an export hides that it shows mergerfs, and without them [a fixed mixture](bugs/swap-then-marker-mixes-again.md) would return.

## Servers with a cache of their own

**None of these was run.** The rows come from their source or documentation. Only a mock with the type `fuse.daos` was tried.

| storage | what was read | row |
|---|---|---|
| DAOS dfuse | Its `getattr` replies from memory while `dfuse-attr-time` has not passed. That is 1 s by default, and is an attribute of each container. The mount has the same options whatever it is. | refused, even with `--disable-caching`, which the mount does not show |
| gcsfuse | Its stat cache is on by default, and its `semantics.md` promises nothing about change times. | refused |
| blobfuse2 | `attr_cache` keeps attributes for 120 s by default. Its type is plain `fuse`, so it is known by its source. | refused |
| GlusterFS by FUSE | `md-cache-timeout` is 1 s by default, and can be 600. It is an option of the volume, and not of the mount. | refused |
| WEKA | Its manual says that metadata is not strongly consistent unless the mount has no cache of names. `dentry_max_age_positive` is 1,000 ms by default. The client is closed, and nothing says that a forced `stat` passes that cache. | served only if both `dentry_max_age` options are 0 |
| BeeGFS | Its `getattr` looks for `AT_STATX_FORCE_SYNC`. | none: served as before |

**Why not wait the cache out?** A proof would then be a `stat` that begins one lifetime after the read. The FUSE servers do not show that lifetime, so any wait would be a guess.
WEKA does show it. But each file that a rank waits for would then take a second, so a serial import of 1,000 files would take 17 minutes, and nobody here can test that it is enough. That was not built.

## Where the refusal comes

| the storage is reached by | before | now |
|---|---|---|
| a flag | refused | refused, also by way of a symlink that lies on it |
| a path after `{treecache}` in the command | `EIO` in the rank | refused |
| the program's environment, or a venv's base | left on storage, with no word on one machine | refused; `--no-find` runs it uncached |
| a save, to a file there | saved, and refused at each launch | refused |
| a save, with a mount of it in the tree | saved without that, with a notice | refused |
| an absolute symlink under the prefix | the live files, in silence | `EIO`, and the job fails |
| a mount below a named directory | `EIO` | the same |

"Before" is how sshfs was treated. A snapshot that was saved from such storage earlier still serves, if its file lies elsewhere (one run, on mergerfs).
