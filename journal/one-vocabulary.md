# Which names does the code share with the manual?

The code had a vocabulary of its own, and the manual needed a table of 23 rows to translate it. The folders did not show the design either: prefetching was in `plan` and `fs`, and a site in `attach`, `door` and `launch`.

## What was renamed

One commit made all the moves and renames, and changed no behaviour. A program did it from the compiler's types, and reported each place where a new name would have met another, which happened once.

| before | now |
|---|---|
| `front`; `front/mount` | `mount`; `mount/fuse` |
| `peer`; `peer/keep`; `peer/transport/lobby` | `cache`; `cache/replica`; `cache/transport/preauth` |
| `origin` | `root` |
| `plan` and its folders; `fs/readahead`, `fs/warm`; `fs/escort` | in `prefetch`; the same; `prefetch/cores` |
| `attach/site`; `attach/checkup`; `door`; `launch/listener`, `launch/handover` | `site/helper`; `site/checkup`; `site/rpc`; in `site` |
| `supervisor/entrance`; `job/legacy` | `supervisor/mountholder`; `job/restart` |
| `owned`, `symlinks`, `mounttable` and the like | in `sys` |
| front; keeper; stripe; heir | mount process; replica; tree; successor |
| prove, proof, prover | validate, validation, validator |
| scribe; courier; the site's holder | memory writer; feed; site helper |

Names that others depend on stay: `front-process`, `--stripes`, `treecache site holder`, the keys of `status --json`, the names of faults, and the fields of the site helper's record of a job.

Older entries also say *centre* for a site installation, *live* for storage as it is, *patience* for a timeout, *standby* for one of the two nodes that are first in line to be root,
*last fetch* for an item's last allowed one, and *step back* for what a slow node does when it stops being a parent or replica node for a while. The code still does.

## What was not

- **Hold** did not become preload. The root has both: it preloads without holding ranks, and a hold is their wait. Nor did **guess** become prefetch, since a guess is the one kind of prefetch that may spend only a first fetch.
- **Cover** did not become bind. `mountns` has both, and a trial made `isCover` and `isBind` one name.
- **`supervisor`** did not become `node`. It runs a machine, which may have many nodes.
- To [split `mount/fuse`, and read `/proc` in one package](mount-split.md), changed code and not just names, so it came later.
