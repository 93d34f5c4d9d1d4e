# Contradictions and weakened promises

An independent tester (a model) listed 33 places where the manual of 3cbe8d6 contradicted itself, 24 promises that it had dropped or weakened, and its exceptions to the requirements.
They were settled by reading the code and its tests. Nothing was run for this entry, and no behaviour changed.

## The contradictions

| subject | what is true, and now stands on both pages |
|---|---|
| the fetch limit (Y1, Y2) | It is for each byte and missing path, in a launch. |
| one fetch with no fault (Y3) | It is the promise. Its breach is listed, and is the open `piece-fetched-before-its-chunk`. |
| `ssh NODE treecache run` (Y4) | It should join the job's cache. See `clients4-ssh-run-starts-second-cache`. |
| a path that is not on storage (Y5) | `EIO`. |
| links that keep a version (Y6, Y7) | Any ending will do, and `prune` stops at one that it cannot follow. |
| a save that writes nothing (Y8) | It must find no file that *may* have changed. |
| steps that start in `/tmp` (Y9) | They still do with `--chdir`: the limit `centre-step-still-in-tmp`. |
| old snapshots (Y10) | They serve when a flag names them. `TREECACHE_SNAPSHOTS` ignores them. |
| `--storage-calls` (Y11) | 256 for a launch, 64 for a save or a diff. |
| the command's variables (Y12) | It also gets `PALS_TRANSFER`, and ranks of cached software get up to three more. |
| the status of `run` (Y13, Y30) | It is not 0 after an error, or if a rank may have met a node with no cache. |
| who reads storage (Y14) | The root, and another node for a read that is stuck. |
| how to see that a job is cached (Y15) | Only `status --job` shows it. |
| the superuser's `status` (Y16) | Only with `--job`. |
| `term` (Y17) | It is `cache.term`. |
| a hung mount process (Y18) | It is replaced within 12 s. |
| a late read after a mount process dies (Y19) | One page gives the condition, and the other its known cases. |
| a heterogeneous launch (Y20) | It never has `/treecache`. |
| `doctor` and TCP (Y21) | It dials only its own machine. |
| `--remote-shell` (Y22) | `--hosts` uses it under any scheduler. |
| late calls and the automounter (Y23, Y24) | The pages that say "each" and "never" now lead to the exceptions, which are open bugs. |
| snapshots and changes (Y25, Y26) | A snapshot that fits in the caches is not affected, though it is in place. |
| `MAP_POPULATE` (Y27) | `TREECACHE_PLAIN_ERRORS` does not spare a process, and `/proc` must show it. |
| who sees `/treecache` (Y28) | Processes with the job's group: the limit `centre-other-group`. |
| `stop` with a rank running (Y29) | It fails, unless the launch has `/treecache`. |
| passes over large input (Y31) | The fourth fails, and a shuffled one can fail sooner, which is open. |
| the soft limit on threads (Y32) | Not in a user namespace: the open `others-use-up-threads`. |
| steps at a site (Y33) | Only a cache that has `/treecache` takes none. |

## Promises that were weakened

| promise | what became of it |
|---|---|
| a restart with a damaged disk (D7) | Restored. The fault tests deal that fault. |
| `prune` and links (D10) | Restored with its fix. |
| a stalled memory, and a private one (D16) | Restored. Each has a test. |
| an error never exits 0 (D2) | See `salloc-exits-0-after-cache-ends-job`. The `EIO` of a mount process that is killed in mid-copy is known only from the kernel's source, and has no row or script. |
| the 30 s (D3) | Open: `starved-node-passes-deadline`, `threads-share-mmap-lock`, `advised-pages-pass-deadline`, `large-read-gets-30s-per-8mib`. |
| one fetch with no fault (D5) | Open, as Y3. |
| no error on a healthy node (D6) | Open: `recovery3-read-outage-kills-file`, `leads-passing-denial-on-nfs`, `input-new-root-leaves-readers-behind`. |
| every way into a tree in place (D15) | Open: `ssh-ranks-read-live-in-place`, `clients4-script-path-passes-shim`, `link-in-place-reached-indirectly`. |
| a launch for a job, hedged reads, and the check of changed software (D4, D8, D9) | Weaker than they were, by design. They have no row. |
| the others | They describe features, defaults and refusals that were chosen, and no bug lies behind them. |
