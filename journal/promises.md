# What treecache promised at 4be865c
Sources are in brackets. "help: X" is the help text in cmd/treecache/X.go. IDs are stable: add new ones, never renumber. Nothing here has been run or judged.
## B. The requirements (B1 to B5 must hold while nodes crash, pause, restart or are cut off)
- B1. Every byte read matches storage as of the job's snapshot. A read gives an error, never mixed versions or truncated data. [the requirements]
- B2. Each file and each missing path is fetched from storage at most 3 times a job, however many nodes ask. [the requirements]
- B3. Every read gives data or an explicit error within 30 s. Nothing hangs. [the requirements]
- B4. A missing path gives the same not-found answer on every node. [the requirements]
- B5. Writes are refused. [the requirements]
- B6. No fan-in collapse: when 9,600 nodes ask at once, duplicate in-flight requests merge, and neither the root nor interior nodes drown. [the requirements]
- B7. A crashed or paused interior node strands no descendant mid-read, and re-parenting sends no rush to the root or storage. [the requirements]
- B8. Misses are cached: 10 misses for each hit do not swamp storage. [the requirements]
- B9. An application opts in just by adding a path prefix, with no change of code. [the requirements]
- B10. Only the root reads shared storage, and answers flow down the tree to the nodes that asked. [the requirements]
- B11. Huge jobs (40,000 files, 6 GB, then 200 GB of input) start in seconds, without stalling storage that serves 2,000 operations a second. [the requirements]
## C. Core
- C1. A file changed after the start gives its old bytes or `ESTALE`, never a mixture, whether written, renamed, removed, chmodded, chowned or linked; changes between `plan` and `node` stay out too. [docs/promises.md, docs/snapshot-rule.md, CHANGELOG.md]
- C2. A read that fails part-way returns a short count, and the next read gives the error. Checksums catch damage in caches and transit. [docs/promises.md, docs/architecture.md]
- C3. Attributes equal storage's, except that atime is mtime. Inode numbers agree on all nodes, and hard links share one. An unfetchable file never shows a false size or existence. [docs/mount.md, CHANGELOG.md]
- C4. A listed directory keeps its old names, and new ones do not exist. An unlisted changed one serves old files, but its listing and misses give `ESTALE`. A swapped or removed one gives `ESTALE` for all below. [docs/snapshot-rule.md]
- C5. The working directory, paths in flags, the command and search paths, and their ancestors are listed at launch, so output there does no harm. [docs/snapshot-rule.md]
- C6. Each byte, listing and missing path is served at most `--max-fetches` (3) times, across restarts and elections; once with no fault, if the data fits 60% of the caches. [docs/promises.md, CHANGELOG.md]
- C7. Input larger than the caches can be read once in any order; each further pass uses one fetch. An item with no fetch left is never evicted by its keepers. [docs/recipes.md, docs/architecture.md]
- C8. Fetching ahead never changes an answer or takes an item's last fetch, and waiting ranks are served before guesses. [docs/prefetch.md]
- C9. A call ends within `--deadline` (30 s; 5 s to 24 h): 25 s a request, 26 s a system call. A long wait does not make the thread's next calls fail. [docs/mount.md, docs/commands.md, CHANGELOG.md]
- C10. A fault gives `EIO` (`ENOTCONN` or `ELOOP` while the node is down), never `ENOENT` or `EINTR`, and the job's output names the path and cause. [docs/mount.md, docs/promises.md, docs/errors.md]
- C11. Writes are refused with `EROFS`. [docs/promises.md]
- C12. A fault elsewhere causes no error on a healthy node, but for the events in X8. A killed cache process, a stopped process, a full, failed or hung disk, a slow link or a failed mount on the root cause none at all. [docs/promises.md, docs/fault-testing.md]
- C13. A lost parent is noticed in about 0.6 s and its children spread over different nodes; one that delivers nothing is bypassed after 2 s; a slow node loses its roles for 20 s. [docs/architecture.md]
- C14. A lost root is replaced after 1.5 s of silence by any majority, and a root whose storage fails hands over. Errors end within 5 s of a partition or storage outage ending. [docs/architecture.md, docs/fault-testing.md]
- C15. Ledger: every fetch, listing and miss is recorded by half of the job. Nodes may restart with any disk; a rebooted one votes only once admitted; if most reboot, fetching stops and never gives two answers. [docs/architecture.md, docs/promises.md, CHANGELOG.md]
- C16. A large job holds its ranks until enough `--path` input is cached, and so gets no `EIO` from load. The hold outlasts a storage failure; after ten deadlines of silence no rank starts, and the job says why. [docs/prefetch.md, docs/promises.md]
- C17. `--preload` releases ranks only when the path is in the job's caches, not just the root's, and fails if it cannot fit. [docs/commands.md, CHANGELOG.md]
- C18. `--storage-ops`, `--storage-calls`, `--cache-size`, `--cache-memory` and `--fan-out` are upper bounds. Nodes need no disk. Storage's load does not grow with nodes (1,354 operations for 114 or 9,728, under `--chdir`). [docs/commands.md, CHANGELOG.md, docs/figures.md]
## M. Mount, killing of ranks, in place
- M1. `$TREECACHE_PREFIX/a/b` is storage's path a/b on every node. An absolute symlink into shared storage gains the prefix, except in place. [docs/user-guide.md, docs/mount.md]
- M2. `mmap`, `exec` and `fsync` work; `flock` and `fcntl` locks hold within a node; extended attributes and `SEEK_HOLE` find none. [docs/mount.md]
- M3. Network and FUSE file systems are served, and local disks only in a one-machine job. Mounts that hide changes (DVS with `attrcache_timeout`, GPFS `-E no`) are refused. [docs/snapshot-rule.md]
- M4. A process is killed (137) where `EIO` or `ESTALE` could pass for missing code: in the job's software, snapshots and trees in place; on its search paths, even self-set or from `.pth`; for names like `.py`, `.so`, `bin/NAME`; on a failed read of any `.zip`. [docs/mount.md]
- M5. Elsewhere, including `--path` input and `__pycache__`, or with `TREECACHE_PLAIN_ERRORS=1`, the process gets the error and lives. [docs/mount.md]
- M6. If a front dies or hangs for 18 s, or `node` ends or restarts under them, that node's ranks and all they started are killed. Ranks with only input get `ENOTCONN`. [docs/mount.md, CHANGELOG.md]
- M7. The kernel kills each rank, and a process group that it leads, even with no treecache process alive. At the job's normal end nobody is killed. [docs/mount.md]
- M8. A dead or hung (18 s) cache process is replaced; a dead lifeline changes nothing; a dead namespace process kills the node's ranks. [docs/architecture.md]
- M9. `--in-place DIR` and `--snapshot` show the tree at its own path, frozen and read-only. Output beside it gets no `EXDEV` or `ESTALE`, and its automount does not expire. [docs/flags.md, CHANGELOG.md]
- M10. If DIR or an ancestor is renamed, removed or dropped, that node's ranks are killed and the job fails. Storage errors above DIR make `run`, `local`, `stop` or `node` end in error. Naming storage's mount point avoids these and the stalls. [docs/flags.md]
- M11. `--software` goes in place only where the prefix is not enough, and says so. Without user namespaces `--in-place` is refused and other flags use the prefix. With no flag nothing is in place. [docs/user-guide.md, CHANGELOG.md]
## L. Launchers, clients, environment, exit codes, signals, clean-up
- L1. `run` starts the cache on the job's nodes, runs the command, reports, cleans up and exits as the command did. Only the launching machine needs the program. [docs/user-guide.md, docs/install.md, help: run]
- L2. Ranks of `srun`, `mpiexec` and `mpirun` are wrapped, also behind `env` or `timeout`, or by bare name in a script. `{treecache-exec}` marks the place for other launchers. [docs/user-guide.md]
- L3. `{treecache}` is filled in, in the command and in variables, also by `local` and `exec`. Ranks get `TREECACHE_PREFIX` and `TREECACHE_NODE`. With whole nodes the prefix is the same in every job; otherwise the launch says it is temporary. [docs/user-guide.md, docs/commands.md, CHANGELOG.md]
- L4. With no flag only installed software is cached (conda, a venv and its base, `pip --user`, modules, Spack, other users' programs), read-only; `pip install` in a rank fails. `--no-find` serves only what flags name. [docs/user-guide.md, CHANGELOG.md]
- L5. With no flag the working directory, own `bin`, `PYTHONPATH` source and editable installs stay live and writable, as does software whose results the prefix could change. The launch prints what it caches and leaves. [docs/user-guide.md]
- L6. `--software DIR` freezes the program, its script and search paths; other arguments and relative names stay real. If a cached file changes, the next step and the report say so (up to 500 files). [docs/user-guide.md]
- L7. `--exclude DIR` stays live and writable, even from `__file__`, and is refused within `--in-place` or `--snapshot`. Output always goes straight to storage. Under `srun --chdir {treecache}$PWD` nodes ask storage nothing. [docs/user-guide.md, docs/commands.md, docs/flags.md]
- L8. `--dry-run` prints what would be cached and what the rest costs, and starts nothing. A large job is told that cost anyway. [docs/commands.md, CHANGELOG.md]
- L9. After `eval "$(treecache start)"` all steps see storage as at `start`; `run` then refuses flags, a bare `srun` can use the prefix, and `stop` reports and fails whenever `run` would for a host. A failed `start` fails the `eval`. [docs/user-guide.md, help: run, CHANGELOG.md]
- L10. Submitted jobs never share the submitter's cache, and `sbatch` and `qsub` are given real paths. [docs/user-guide.md, docs/flags.md]
- L11. Hosts come from `--hosts`, Slurm, `PBS_NODEFILE`, else this machine. Host files take ranges, ports, slot counts and comments. The job starts once more than half are ready, or gives up at `--start-timeout`. [docs/user-guide.md, help: launch]
- L12. Slurm sees one `squeue`, one `sinfo` and a few steps that reserve nothing; traffic goes to `NodeAddr` or `--interface`. It works with per-step mounts or temporary directories, polled `--mem`, and names that only Slurm resolves. [docs/install.md, CHANGELOG.md]
- L13. After `scancel` or Ctrl-C, `run` keeps the cache until the command ends. Signals meant for ranks do not kill their node. [docs/user-guide.md, CHANGELOG.md]
- L14. `local` runs `--ranks` copies on each node with `TREECACHE_RANK` and `TREECACHE_RANKS`, gives rank 0 stdin, passes output in whole lines, and exits as the first rank to fail. On a signal: SIGTERM, then SIGKILL in 2 s. Leftovers are killed. [docs/commands.md, help: local]
- L15. `plan` fixes key, nodes and instant. `node` prints `ready NODE PREFIX`, runs until signalled and cleans up. With the job file on shared storage a majority can start; piped or copied, it waits for every host. A reused job file gives "plan a new job". [docs/commands.md, docs/errors.md, help: node]
- L16. `exec` waits for the node, then becomes the command, keeping its process, descriptors and CPU binding. `--slot` picks the node, and `--chdir` may lie under the prefix. [docs/commands.md, help: exec]
- L17. An error exits 1 with a line starting `treecache:`. A mistyped flag, host file or path says what to write, and each listed message has its listed cause and a working remedy. [docs/commands.md, docs/errors.md]
- L18. Seven `TREECACHE_*` variables set flags' defaults, `TREECACHE_SOFTWARE` adds software, flags take `=~/PATH`, and `TREECACHE_LOG` says more on stderr, with no log files. [docs/commands.md, CHANGELOG.md]
- L19. After SIGKILL, the dead mount and the program's copy stay only until that user's next job. The launch removes its `.treecache-clock-*` directory. [docs/install.md, docs/snapshot-rule.md]
- L20. Each recipe works as written (conda, venv, modules, input, job arrays, Apptainer, groups), as do README's install line, `scripts/demo` and `scripts/test`. [docs/recipes.md, README.md]
## O. The operator's commands
- O1. `snapshot save` packs a tree into one file outside it, served read-only as saved. Saving again reads only what changed. A failed save leaves the old one, a partial file is no snapshot, and a tree that changes meanwhile fails the save. [docs/saved-snapshots.md, docs/snapshot-format.md, docs/errors.md]
- O2. FILE is a symlink into `FILE.versions`; running jobs keep their version; a `cp` is complete in itself. `--order` lays out a recorded launch together and carries over to the next save. [docs/saved-snapshots.md, help: snapshot_save]
- O3. A launch warns if packages were installed since the save, and serves a deleted directory by the prefix only. Damaged content gives `EIO`. [docs/saved-snapshots.md]
- O4. `snapshot verify` reads the whole file and finds damage. `snapshot info [--json]` gives its directory, age and sizes. [docs/commands.md, help: snapshot]
- O5. `snapshot diff` lists changes on storage, and exits 0 for none, 1 for some, 2 for any failure, a mistyped flag included. [help: snapshot, CHANGELOG.md]
- O6. `snapshot prune` removes only versions replaced at least `--older-than` (168 h) ago, and the remains of killed saves. [help: snapshot]
- O7. `--unpack auto` unpacks before ranks start, if they should use most of the tree and it fits 1/16 of the job's memory and half of what is free; it skips small trees, and falls back to FUSE after a minute or an error. [docs/saved-snapshots.md]
- O8. `--unpack yes` unpacks or fails the node, and leaves an eighth of the job's memory; `no` never unpacks, and keeps true owners. `cp -r`, `tar` and `flock` work on the tree. [docs/saved-snapshots.md, CHANGELOG.md]
- O9. `TREECACHE_SNAPSHOTS` serves a centre's stack with no flag. One is ignored, with a message, if an install directory changed or is writable by the user, or it overlaps a snapshot or `--exclude`; all are under `--no-find`. [docs/saved-snapshots.md, docs/errors.md]
- O10. A later launch checks each remembered file against storage and fetches only what changed. Input, files changed in the last 40 s and storage like squashfs are never remembered. `--no-remember` neither reads nor writes a memory. [docs/user-guide.md, docs/commands.md]
- O11. A damaged, deleted or stalled memory costs only time; array tasks may share one. `memory` lists them, and `--clear` is safe at any time. [docs/user-guide.md, docs/recipes.md, help: memory]
- O12. Memories stay within `TREECACHE_MEMORY_SIZE` (8 GiB), least recently used out first, and leave as much space free as they take. One that meets a quota is removed. [docs/user-guide.md, help: memory]
- O13. `status` shows the whole running job from any of its nodes, as text, `--json` (the documented fields) or `--prometheus`. [docs/monitoring.md]
- O14. `run`, `stop` and `local` end with a report on stderr that says whether the cache served all, PART or none of the job, with rows for bypassed reads, writes, changes, faults, errors and advice. `--quiet` prints none. [docs/monitoring.md, docs/commands.md]
- O15. `--report` writes JSON with the documented keys, `served` false for PART. `--record` writes an order that `--order` follows. Neither overwrites a saved snapshot. [docs/monitoring.md, docs/commands.md, CHANGELOG.md]
- O16. `doctor` checks kernel, FUSE, user namespaces, cache space, clocks and ports, names remedies, and exits 1 on a failure and 0 on warnings alone. [help: doctor, docs/install.md]
- O17. It is one static program for Linux 5.1 or RHEL 8. `packaging/build` writes a tarball, `.deb` and `.rpm` for amd64 and arm64, each with a modulefile. [README.md, docs/install.md]
- O18. Snapshots and order files of every earlier build still work, no command or flag is gone, and the upgrade tables' remedies work. Format 1 is as documented, and a higher version is refused. [CHANGELOG.md, docs/snapshot-format.md]
## S. Security and privacy
- S1. It needs no privileges, service, configuration file or setuid part of its own. Every process runs as the job's user, inside the job's limits. [README.md, docs/install.md]
- S2. Only the job's user can enter the mount, under the group that started the job; not even the superuser can. Setuid bits and device files there have no effect. [docs/mount.md, docs/recipes.md]
- S3. Links use mutual TLS with a key made for each job. The job file holds that key, and only its owner can read it. [docs/architecture.md, docs/install.md, help: plan]
- S4. What the user, or a snapshot's saver, may not read gives "Permission denied". The proc, sys and dev trees give `EACCES` through the prefix. [docs/errors.md, docs/snapshot-rule.md]
- S5. Memories are private, and so is a snapshot unless saved with `--group` or `--public`. Such a save fails if that audience cannot read every file in it. [docs/user-guide.md, docs/saved-snapshots.md, help: snapshot_save]
- S6. A snapshot reader checks sums before decoding, and refuses a whole manifest with bad names, cycles or orphans, bad extents or link targets, unknown types, or over 1 GiB decoded. [docs/snapshot-format.md]
## Where the documents promise less than the requirements ("Silent" marks an admitted wrong result with no error)
- X1. Silent: a store to an already dirty mapped page gives new bytes; on Lustre even a flush does not show it. Another client's buffered data counts as written only when it arrives. Weakens B1. [docs/snapshot-rule.md]
- X2. Silent: the proof needs clocks within `--clock-skew`, stamped renames and the same inode numbers everywhere. Before Linux 5.11, FUSE storage can give a name's earlier file. Mounts made during the job are not covered. Weakens B1. [docs/snapshot-rule.md]
- X3. Silent: a saved snapshot is as saved, not as at the job's start. A centre's snapshot applies with no flag, and changes outside install directories are not noticed. Weakens B1. [docs/saved-snapshots.md]
- X4. Silent: checksums do not catch a lying node or someone who can write a snapshot. Unpacking changes owners, inodes, link counts and ctimes; extended attributes and ACLs are lost; locks do not span nodes. Weakens B1. [docs/promises.md, docs/snapshot-format.md, docs/saved-snapshots.md, docs/mount.md]
- X5. The bound counts bytes, not files. `stat` calls and the launcher's lookups are not counted, hard links count apart, and `--max-fetches` lifts it. Weakens B2. [docs/promises.md]
- X6. A path removed during the job is looked up again by each root lost just after finding that out. Weakens B2. [docs/promises.md]
- X7. With your own launcher, if the root cannot reach the job file's directory and most nodes are wiped with no reboot, fetch counts and not-found answers can be lost. Weakens B2, B4. [docs/promises.md]
- X8. Healthy nodes get `EIO` if storage fails 10 s or stalls 25 s, most nodes are down (for good, if they restart), more readers ask than 25 s can serve, a file's fetches are spent, or the root is lost in a long listing. Weakens B6, B7. [docs/promises.md]
- X9. Re-read data must fit 60% of the caches, or a fourth pass fails. Small scattered reads, or a lost root, can waste fetches. Weakens B11, by the price of B2. [README.md, docs/promises.md, docs/prefetch.md]
- X10. The 30 s is for each 8 MiB of a read, and the hold at the start has no deadline; nor has `--unpack yes`. Weakens B3. [docs/promises.md, docs/saved-snapshots.md]
- X11. A hung front adds up to 18 s, or 24 s with its supervisor. If front, lifeline and supervisor all hang, or the front dies and the others hang, readers wait with no bound. Weakens B3. [docs/promises.md]
- X12. Where code is looked for, the process is killed and gets no explicit error; a mapped file gives "Bus error". One dead front kills all its node's ranks. Weakens B3, B9. [docs/mount.md, docs/errors.md]
- X13. Silent: outside the job's software, `[ -f ]`, `os.path.exists`, searches by hand, some `.pth` and zip cases, Yama cases, and setuid processes take `EIO` for "not there" and go on to other code. Weakens B4, B1. [docs/mount.md, docs/promises.md]
- X14. Silent: if front and lifeline are both killed, some children of ranks go on searching. Weakens B4. [docs/promises.md, docs/mount.md]
- X15. Silent: an automounter's failed mount reads as `ENOENT`. Weakens B4. [docs/snapshot-rule.md]
- X16. In a directory that changed before it was listed, a missing name gives `ESTALE`, not not-found. Weakens B4. [docs/snapshot-rule.md]
- X17. Directories above a tree in place are real storage: each node asks about each every 3 s, and ranks stall if it does. Weakens B2, B3, B10. [docs/flags.md, docs/promises.md]
- X18. Silent: if those fail or move, ranks can load other code or read what is now there. The job's failure comes only afterwards, and not at all for a short or one-node outage. Weakens B1, B4. [docs/flags.md]
- X19. Every node reads storage itself for the working directory, `python -m`, own code, RPATH libraries, R, Julia and software left there. The report's `bypassed` samples one node and misses brief reads. Weakens B10, B2, B8. [docs/user-guide.md, docs/monitoring.md]
- X20. Silent: by the prefix, saved paths die with the job and a shell runs the next `python`; `module unload` can do nothing; pip misjudges a venv; children inherit `OPENSSL_CONF` and `OPAL_PREFIX`. Weakens B9. [docs/flags.md]
- X21. Silent: in a user namespace `cp -p`, `gzip` and `sed -i` drop a project's group. Also `chgrp` fails, and others' files show as `nobody`'s. Weakens B9. [docs/flags.md]
- X22. The prefix alone is not always enough: RPATH trees need a flag and a namespace, and large jobs need `--path`. Heterogeneous Slurm jobs are unsupported, and Slurm ends a job with a dead node unless `--no-kill`. Weakens B9, B6, B7. [README.md, docs/user-guide.md]
- X23. The full launch takes minutes (644 s on 16 machines), misses are slow on few cores, and 60,580 ranks on 200 GB were stopped after 1,080 s held. 9,728 nodes ran only scaled down, on an earlier build; GPFS never. Weakens B11, B6, B8. [README.md, docs/figures.md]
## Where two documents contradict each other
- D1. README.md says a changed file gives old bytes or an error, and CHANGELOG.md calls `mmap` mixtures fixed; docs/snapshot-rule.md admits new bytes with no error.
- D2. README.md gives 30 s for every read and 3 fetches for each file; docs/promises.md gives 30 s for each 8 MiB, counts bytes, and lists cases that break both.
- D3. docs/promises.md and docs/mount.md say no fault is ever `ENOENT`; docs/snapshot-rule.md says a failed automount is.
- D4. docs/promises.md allows errors once storage fails for 10 s or stalls for 25 s; docs/fault-testing.md excuses them after any failure, or a stall of 15 s.
- D5. docs/recipes.md and CHANGELOG.md say large input can be read once "in any order"; docs/prefetch.md says small scattered reads can use up a piece's fetches.
- D6. docs/saved-snapshots.md says a snapshot is private unless `--group` or `--public` is given; help: snapshot_save says the default is "as in the last save".
- D7. docs/user-guide.md and help: run say `run` exits as the command did; docs/flags.md has it fail after storage errors above a tree in place, though ranks went on.
- D8. docs/user-guide.md says the whole-node prefix is "always" one path; docs/commands.md and docs/install.md move the mount with `--tmp-dir`. It also says `start` takes `run`'s flags, but help: start has no `--dry-run`.
- D9. `--cache-memory` defaults to 1/32 of the machine's memory in help: flags, but of a job's memory limit in CHANGELOG.md.
- D10. README.md attributes only the machines' figures to an earlier build; docs/figures.md does so for one node's `direct` (42 s) too, and says the 472 s run had a machine killed.
