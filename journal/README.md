# Journal

Each entry records one decision or check: the problem, the options with their numbers, and what failed.
An entry describes the code as it was then, often in [older words](one-vocabulary.md). [The manual](../README.md#manual) describes it now, so read [Architecture](../docs/architecture.md) first.
Commit edae2e4 is the last of the first design, 3764adb of the second, and 4be865c of the third.

## The key decisions

| decision | entries |
|---|---|
| One root node reads storage, and checks each answer against the moment at which the cache started. | [snapshot-proof](snapshot-proof.md), [unstamped-changes](unstamped-changes.md) |
| Storage that can hide a change is refused. | [file-system-table](file-system-table.md) |
| Every node votes in a replicated log, which elects the root node and counts fetches. | [ledger-majority](ledger-majority.md), [ledger-one-quorum](ledger-one-quorum.md) |
| Items travel down several trees, and two chosen nodes keep each. | [even-trees](even-trees.md), [keepers](keepers.md), [counted-copies](counted-copies.md) |
| The root node has one queue, and yields to storage's other users. | [one-queue](one-queue.md), [one-window](one-window.md) |
| A large job's ranks wait while their input is preloaded, and several nodes may read it. | [busy-jobs](busy-jobs.md), [readers](readers.md) |
| Software is kept packed between launches, and loaded in the order of its last use. | [memory-as-snapshot](memory-as-snapshot.md), [trace-in-steps](trace-in-steps.md), [submit](submit.md) |
| With no flag, only the program's own environment is cached, and no namespace is used. | [only-the-program](only-the-program.md), [who-enters-a-namespace](who-enters-a-namespace.md) |
| An error fails the job, even if the program ignores it. | [errors-fail-the-job](errors-fail-the-job.md), [one-control-tree](one-control-tree.md) |
| A site installation starts a job's cache at its first use, and the superuser reads no storage. | [own-cache](own-cache.md), [holder](holder.md) |
| A node's decisions have no clock or I/O, so that thousands of nodes can be simulated. | [pure-core](pure-core.md), [root-in-simulation](root-in-simulation.md) |

## Overviews

| entry | what it has |
|---|---|
| [gains](gains.md) | What each mechanism gains by itself, and the test that guards it. |
| [bugs](bugs/README.md) | Every known bug, with a file for each that was worked on. |
| [promises](promises.md) | The promises that 4be865c was checked against. |
| [admitted-limits](admitted-limits.md) | What became of each place where those fell short of the requirements. |

The tables below list all other entries. A column headed "gone" names the parts of an entry that the code no longer has.

## Storage and its proofs

| entry | question | gone |
|---|---|---|
| [snapshot-proof](snapshot-proof.md) | How are names and misses proved unchanged, as well as bytes? | |
| [unstamped-changes](unstamped-changes.md) | Which changes does a change time miss? | |
| [file-system-table](file-system-table.md) | Which file systems are refused, and where is that known? | the code for mergerfs |
| [removed-paths](removed-paths.md) | Why was a removed directory looked up four times? | |
| [pins-at-planning](pins-at-planning.md) | Who fixes the directories around a job, and when? | |
| [storage-operations](storage-operations.md) | How few storage operations can a proof take? | entries in two forms |
| [shared-proof](shared-proof.md) | When should a read wait for others to share its proof? | |
| [shared-looks](shared-looks.md) | How can the looks above each answer be made cheap? | |
| [remembered-launches](remembered-launches.md) | How can a launch reuse the last one's reads, and prove each with one operation? | its file format, and its locks; its order file |
| [memory-as-snapshot](memory-as-snapshot.md) | Can what a launch remembers be stored, and sent, as a snapshot? | the root as writer; the memory's own read-ahead |
| [second-launch](second-launch.md) | Why was a second launch slower than its operations? | the order moved by sweeps |
| [lustre](lustre.md) | What did a trial on Lustre show, and change? | |
| [keyed-ids](keyed-ids.md) | Can two paths be one item? | |
| [proofs](proofs.md) | How can a second launch keep storage busy? | its two passes, and a stat as an item |
| [prover](prover.md) | What does a second launch lose over storage's floor? | its schedule and workers |
| [first-import](first-import.md) | Why does a first `import` take almost three times a warm run? | |
| [first-import-cpu](first-import-cpu.md) | What can a first `import` save on its cores? | |
| [known-listings](known-listings.md) | Why did a second launch make 9% more operations? | |
| [second-miss](second-miss.md) | Why was a missing path once fetched twice? | |
| [scribe](scribe.md) | Who should write the memory? | compressing in turns |
| [compressed-items](compressed-items.md) | Where should a first launch compress? | |
| [keeping-storage-busy](keeping-storage-busy.md) | Why was storage not busy on real machines? | its pace, depth and backlog |
| [one-queue](one-queue.md) | How long can a rank wait at the root? | |
| [fewer-looks](fewer-looks.md) | Where do a launch's extra operations go? | |
| [one-window](one-window.md) | How can one window fill far storage, and yield on busy storage? | |
| [many-jobs](many-jobs.md) | What do many short jobs cost storage? | |
| [submit](submit.md) | How does a job find what was frozen for it? | |

## Fetching ahead

| entry | question | gone |
|---|---|---|
| [one-plan](one-plan.md) | Which guesses pay, and where should they live? | its verdict on warming directories, which [is back](dense-launches.md); probes; the root's sweep |
| [busy-jobs](busy-jobs.md) | How does a job with more readers than storage can serve avoid errors? | a hold that timed only storage; pieces of one size |
| [hold-through-failures](hold-through-failures.md) | What should the hold do when storage fails? | |
| [input-while-loading](input-while-loading.md) | Can input be fetched while the software loads? | |
| [read-ahead](read-ahead.md) | How far should a node fetch ahead of a reader? | the slower growth past 24 MiB |
| [any-order](any-order.md) | How can a first launch keep storage busy in any order? | |
| [sweep-order](sweep-order.md) | In what order should a first launch sweep? | |
| [snapshot-first-launch](snapshot-first-launch.md) | How can a snapshot's first launch search and fill at once? | |
| [sweep-depth](sweep-depth.md) | Why did ranks finish long after storage, and why did storage idle? | the root's sweep |
| [prefetch](prefetch.md) | What should the root fetch while storage is idle? | most of the root's guessing; pushes |
| [warming](warming.md) | How is the page cache filled before ranks ask? | the warmer's own guessing; the helper's reads |
| [waste](waste.md) | What may a wrong guess cost? | most of the guesses that it bounds; the count of unread chunks |
| [trace-in-steps](trace-in-steps.md) | How does a stack get into the kernel before ranks ask? | |
| [slices](slices.md) | Can one rule read ahead for every pattern, and can a small read stay small? | its detectors |
| [one-rule](one-rule.md) | Can read-ahead do without detectors? | |
| [cold-slices](cold-slices.md) | Must scattered reads wait for the root's link to carry every chunk? | all of it |
| [one-stream](one-stream.md) | What is left of a streamed byte's cost on a node? | |
| [slowest-reader](slowest-reader.md) | How can an input that outgrows the caches be read once? | |

## Nodes, links and the ledger

| entry | question | gone |
|---|---|---|
| [pure-core](pure-core.md) | How does a node decide, so that 9,600 can be simulated? | |
| [root-in-simulation](root-in-simulation.md) | How does the simulation run the real root, and why did the hold end too early? | |
| [ledger-one-quorum](ledger-one-quorum.md) | Can every grant wait for half of the job? | resigning when `/dev/shm` is full |
| [reserved-grants](reserved-grants.md) | Why did a large job not keep storage busy? | |
| [ledger-cpu](ledger-cpu.md) | Does the ledger's cost to a node grow with the job? | |
| [leaving-the-vote](leaving-the-vote.md) | Can nodes that end in good order leave the vote? | not built |
| [ledger-search](ledger-search.md) | How is every order of events searched, on the ledger's real code? | |
| [ledger-majority](ledger-majority.md) | How can any majority carry on, and still count fetches? | the fast path, its recorders and floors; carrying on after most nodes have rebooted |
| [ledger-review](ledger-review.md) | What did a second reader find in the ledger, `du` and huge listings? | the same |
| [arena](arena.md) | How does nothing wait on a disk? | |
| [room](room.md) | What gives way when the caches are full? | keepers that pace readers; extra copies |
| [whole-disk](whole-disk.md) | How much of the disk may a cache take? | |
| [unread-bytes](unread-bytes.md) | Can no fetched byte be dropped before it is read? | homes that hold unread chunks |
| [fetch-budget](fetch-budget.md) | Which bytes of input may spend a second or third fetch? | |
| [quota](quota.md) | How does a launch memory learn its quota? | a probe each time that it grew |
| [streams](streams.md) | What does a streamed byte cost? | TLS for data; the pager's own detector |
| [shard-edges](shard-edges.md) | Why were the chunks where shards meet fetched twice? | |
| [weak-uplinks](weak-uplinks.md) | What do very uneven uplinks cost? | |
| [one-pass](one-pass.md) | Why was a byte fetched twice with no fault? | keepers that pace readers |
| [input-rate](input-rate.md) | How does one node read 200 GB at storage's rate? | copies of marker pages |
| [small-items](small-items.md) | What do small items and idle time cost a node? | |
| [even-trees](even-trees.md) | Why did some machines send more than they received? | |
| [buffers](buffers.md) | Why are scratch buffers outside the heap? | |
| [recovery](recovery.md) | When is a parent lost, and where do its children go? | its detectors |
| [keepers](keepers.md) | Where does a late rank find an evicted item? | last copies that never give way; uncounted spares |
| [referrals](referrals.md) | Who serves a shard, so that every node's link is used? | |
| [waves](waves.md) | What if every rank wants a different file? | |
| [deputies](deputies.md) | Why did the root connect to most of the job? | |
| [slow-links](slow-links.md) | How is a link found that is slow, and still answers? | filler from a third node; a check for each child |
| [bad-root](bad-root.md) | When does a root give way? | |
| [comparing-uplinks](comparing-uplinks.md) | How is a slow link found in a second? | |
| [crowds](crowds.md) | Why did 1,172 nodes dial one, and what does forwarding cost? | |
| [capped-links](capped-links.md) | How does input fill a capped link? | compression; the send buffer |
| [relays](relays.md) | What paces a stream on small machines? | |
| [records](records.md) | What does a hop cost? | |
| [stream-costs](stream-costs.md) | Where do a stream's seconds go on small machines? | parcels |
| [fewer-wakeups](fewer-wakeups.md) | Which of a stream's wake-ups can go? | |
| [busy-disk](busy-disk.md) | Why does a node that falls behind stay behind? | |
| [counted-copies](counted-copies.md) | Why did one rebooting node cause errors on the others? | |
| [direct-hold](direct-hold.md) | How should held input reach its keepers? | |
| [stack-during-hold](stack-during-hold.md) | Can the stack load while ranks are held? | |
| [stack-and-input](stack-and-input.md) | Why do the stack and the input add up? | |
| [cold-shards](cold-shards.md) | Why did the network carry shards 3.3 times? | its limit of 64 nodes |
| [root-bulk-path](root-bulk-path.md) | What holds bulk input back at the root? | |
| [root-machine](root-machine.md) | Why is the root's link not full? | |
| [readers](readers.md) | How can input avoid the root's one link? | |
| [traced-launch](traced-launch.md) | Where does the root's link go in a whole launch? | |
| [full-shm](full-shm.md) | What should the ledger do when /dev/shm is full? | |

## The mount and saved snapshots

| entry | question | gone |
|---|---|---|
| [fuse-requests](fuse-requests.md) | What does a FUSE request cost? | polling by the machine's load |
| [top-owner](top-owner.md) | Why did every path walk cost a request? | |
| [call-deadline](call-deadline.md) | How does a whole system call keep the deadline, when the mount sees only its parts? | |
| [failed-searches](failed-searches.md) | How is an error kept from passing for a missing module, with nothing made up? | the search of heaps; the tracking of imports |
| [misses](misses.md) | What do hundreds of thousands of missing paths cost, and can they be looked up ahead? | credits and probes; gates on misses |
| [miss-floor](miss-floor.md) | What is the least that a miss can cost, and why did a snapshot's cost ten times that? | its poller |
| [large-listings](large-listings.md) | How do many ranks share a huge directory? | |
| [wide-trees](wide-trees.md) | Why were 400,000 files slow? | |
| [memory](memory.md) | Where does a node's memory go? | its figures predate the arena |
| [dense-launches](dense-launches.md) | Why did a dense launch with many ranks get slower on FUSE? | warming by reads |
| [unpacking](unpacking.md) | How is a dense launch taken off FUSE, when, and where to? | all of unpacking |
| [unpacking-first](unpacking-first.md) | Why is unpacking settled before ranks start, and what does that cost? | all of unpacking |
| [site-snapshots](site-snapshots.md) | When may a centre's snapshot serve a user who gave no flag? | the test of install directories |
| [many-small-files](many-small-files.md) | What does a data set of a million small files cost? | |
| [a-directory-for-each-sample](a-directory-for-each-sample.md) | What does a node keep for a data set with a directory for each sample? | |
| [easy-snapshots](easy-snapshots.md) | What kept a saved snapshot from being the easy way to start a large job? | |
| [snapshot-files](snapshot-files.md) | How can a snapshot be copied, and replaced under running jobs? | |
| [snapshot-frames](snapshot-frames.md) | Which codec, frame size and layout suit a snapshot? | |
| [stores](stores.md) | How can pages be pushed into the kernel safely? | |
| [unknown-misses](unknown-misses.md) | What can be done about misses that nobody foresees? | |
| [errors-fail-the-job](errors-fail-the-job.md) | How does a swallowed error fail the job, and who is killed? | |
| [errors-need-a-reporter](errors-need-a-reporter.md) | When may a process be given an error? | |
| [one-control-tree](one-control-tree.md) | How do the launcher and its hosts talk, and who ends the cache? | the gossip, and the listeners' vigil |
| [stack-profile](stack-profile.md) | Where does a node's CPU go when it loads the stack? | |
| [image](image.md) | How can all software be served as one image? | |
| [node-costs](node-costs.md) | What did each change to the node gain? | |
| [small-machines](small-machines.md) | What does a small machine pay that one large machine hides? | |
| [later-launch](later-launch.md) | Where does a later launch lose its time on eight machines? | reusing pages |
| [idle-cores](idle-cores.md) | Why are small machines idle in a later launch? | |
| [wide-nodes](wide-nodes.md) | How does a launch use all of a node's cores? | |
| [eight-machines](eight-machines.md) | Do the gains hold together on eight machines? | |
| [eight-machines-again](eight-machines-again.md) | What do the second set of gains come to on separate machines? | |
| [eight-machines-third](eight-machines-third.md) | What does the third set of changes come to on separate machines? | |
| [many-machines](many-machines.md) | Does the whole launch hold on 125 machines? | |
| [one-vocabulary](one-vocabulary.md) | Which names does the code share with the manual? | |
| [mount-split](mount-split.md) | Where can the FUSE server be cut, and which package reads `/proc`? | |
| [after-the-hold](after-the-hold.md) | Why was the software slow after the hold? | a reader's stat that waits for its run |
| [where-the-time-goes](where-the-time-goes.md) | Where does the time go in the main job, on 499 machines? | |
| [final-figures](final-figures.md) | What does the finished code do on separate machines? | |

## Launching

| entry | question | gone |
|---|---|---|
| [launching](launching.md) | How do the program and the key reach every node? | sending each node the job's description by itself; `--bcast`; the program sent to each host |
| [start-at-scale](start-at-scale.md) | What does a start cost at 9,600 nodes? | the broadcast of the description |
| [own-cache](own-cache.md) | How does a job get exactly one cache, with no command and no step? | a connection to each host; turns to ask |
| [site-prefixes](site-prefixes.md) | Where is the prefix of a launch that cannot have `/treecache`? | a prolog that cleared away only other users' directories |
| [long-jobs](long-jobs.md) | How does a long job survive its user's day? | |
| [centre-runs](centre-runs.md) | How does a `run` take a centre's prefix, and give it back? | having no shim at all; each host's own timer |
| [giving-back](giving-back.md) | How do all hosts give a centre's prefix back together? | |
| [holder](holder.md) | How does root's part keep its rule when something dies? | counting every request as the job's |
| [job-records](job-records.md) | How does a centre see its jobs' caches? | a file for each host; root as the writer |
| [centres](centres.md) | What broke on centres that set Slurm up differently? | |
| [other-schedulers](other-schedulers.md) | What happens under Flux or LSF, and is a launch's advice true? | |
| [slurm-releases](slurm-releases.md) | What broke on a current Slurm? | |
| [wrapping-ranks](wrapping-ranks.md) | How do ranks enter the cache with a one-line change? | |
| [finding-software](finding-software.md) | How is the software found, and when is the prefix enough? | taking the user's own source, and going in place, with no flag |
| [installed-only](installed-only.md) | What may be frozen with no flag, and how does a venv do without a namespace? | all but its venvs and `--software .` |
| [ordinary-jobs](ordinary-jobs.md) | Which ordinary jobs did the prefix still change? | the search for words |
| [guarded-bind](guarded-bind.md) | Why was the relay deleted, and what does a plain bind need? | |
| [who-enters-a-namespace](who-enters-a-namespace.md) | Which launches may show a tree at its own path, and what do the others get? | |
| [scripts](scripts.md) | When does a host with no cache fail a script, and where is a script refused? | |
| [in-place](in-place.md) | How do ranks enter one namespace? | a bind with no guard; the warning of leaks |
| [dead-fronts](dead-fronts.md) | Who stops the ranks when their front dies, if its supervisor is lost too? | that a front's death ends its ranks; the lifeline's own logic |
| [new-fronts](new-fronts.md) | How does a new front take a dead one's mount over? | the probe |
| [starved-supervisor](starved-supervisor.md) | Why were healthy processes killed on an overloaded machine? | |
| [idle-guard](idle-guard.md) | Why did an idle node with a tree in place wake over 100 times a second? | |
| [supervisor](supervisor.md) | How does one program look after thousands of processes? | probes |
| [hundreds-of-machines](hundreds-of-machines.md) | What did the new core show on 250 machines? | shards that only the trees served |
| [whole-launch](whole-launch.md) | What does the whole launch take, on real machines? | |
| [report](report.md) | How can the report tell that the cache was not used? | the word "served" |
| [only-the-program](only-the-program.md) | What may gain the prefix with no flag? | |
| [start-down-a-tree](start-down-a-tree.md) | How do 9,600 hosts get the program, though some are broken? | |
| [branches](branches.md) | How are 20,000 hosts started, though some are late and some dead? | |
| [costs-that-grow](costs-that-grow.md) | What grew between 231 nodes and 9,625? | |
| [twenty-thousand](twenty-thousand.md) | What grows on the way to 20,000 nodes? | |
| [own-lookups](own-lookups.md) | What does each node still ask storage for itself? | |
| [proof](proof.md) | Do earlier files and jobs still work, and does an install run the first job? Also one build, measured whole. | |

## Tests and measurements

| entry | question |
|---|---|
| [stand-in](stand-in.md) | How is busy storage imitated without flattering the cache? |
| [benchmark](benchmark.md) | How are the rivals timed fairly? |
| [fault-harness](fault-harness.md) | How are the promises checked under faults, and what broke? |
| [testing-as-users](testing-as-users.md) | What did testing as root hide? |
| [independent-check](independent-check.md) | Does the rebuilt core keep each promise, and which tests got weaker? |
| [second-independent-check](second-independent-check.md) | What did the next such check find, and what is still not mended? |
| [third-independent-check](third-independent-check.md) | Do the promises hold after the work on input, the ledger and dead fronts, and can the checks still see? |
| [real-software](real-software.md) | What did real programs find on the mount? |
| [trying-the-installation](trying-the-installation.md) | Do a centre's packages, its storage view and real clients work as the manual says? |
| [recipes](recipes.md) | Do the manual's recipes work as written? |
| [first-mistakes](first-mistakes.md) | What happens when a new user gets the line wrong? |
| [baseline](baseline.md) | How fast was the first version that did the whole job? |
| [size](size.md) | How large is the product, and what would each way to shrink it cost? |
| [fair-benchmark](fair-benchmark.md) | What flattered the benchmark, and what is a launch's limit? |
| [generality](generality.md) | Did the work for small machines slow anything else? |
| [fourth-independent-check](fourth-independent-check.md) | What did the next check of the promises find? |
| [fifth-independent-check](fifth-independent-check.md) | Do the promises hold after the fixes? |
| [sixth-independent-check](sixth-independent-check.md) | Do the promises hold at a centre, for two users and under faults? |
| [seventh-independent-check](seventh-independent-check.md) | Do the promises hold after the work on speed? |
| [eighth-independent-check](eighth-independent-check.md) | Do they hold with new fronts, hedges, and packs that jobs share? |
| [ninth-independent-check](ninth-independent-check.md) | Do they hold at 500 nodes, under Slurm, and with files of earlier builds? |
| [tenth-independent-check](tenth-independent-check.md) | Do they hold now that answers wait for rounds of looks? |
| [eleventh-independent-check](eleventh-independent-check.md) | Do they hold with several readers, secured environments and submitted jobs? |
| [twelfth-independent-check](twelfth-independent-check.md) | Do they hold on other storage, with up to 22 nodes, and with faults during holds and preloads? |
| [eased-tests](eased-tests.md) | Were the tests that were made easier changed rightly? |
| [chance-failures](chance-failures.md) | Why did unit tests fail now and then? |
| [pool-of-cores](pool-of-cores.md) | How are tests that count or time kept from starving? |
| [contradictions](contradictions.md) | Where did the manual of 3cbe8d6 contradict itself, or weaken a promise to fit a bug? |
| [all-the-cases](all-the-cases.md) | Which of the testers' 400 cases are right, and why are the others wrong? |

## The second design

These mechanisms are gone.

| entry | question | replaced by |
|---|---|---|
| [relay](relay.md) | How is a directory served in place without leaning on storage? | [guarded-bind](guarded-bind.md) |
| [output-through-the-relay](output-through-the-relay.md) | Can the relay be trusted with output? | the same |
| [errors-as-misses](errors-as-misses.md) | Can placeholders keep an error from passing for a missing module? | [failed-searches](failed-searches.md) |

## The first design

These mechanisms are gone, and these checks were of code that has been replaced.

| entry | question | replaced by |
|---|---|---|
| [root-succession](root-succession.md) | Can a Raft group of 5 to 9 nodes choose the root and count fetches? | [ledger-one-quorum](ledger-one-quorum.md) |
| [cache-file](cache-file.md) | How do two processes share a cache file with no lock? | [arena](arena.md), which keeps its digests |
| [trail](trail.md) | Should a node fetch the large items that faster nodes have used? | [one-plan](one-plan.md) |
| [kernel-lookups](kernel-lookups.md) | Can the kernel answer a saved snapshot's lookups from an EROFS image? | [unpacking](unpacking.md) |
| [same-core](same-core.md) | Can a miss be answered without waking another core, and safely? | removed |
| [fresh-memory](fresh-memory.md) | Why did input get half of plain TCP on real machines? | [arena](arena.md) |
| [core-review](core-review.md) | What ended each wait, cache and loop in the core? | [pure-core](pure-core.md) |
| [real-machine-check](real-machine-check.md) | Did the promises hold on 33 machines? | |
| [scale](scale.md) | What did each step from 8 machines to 960 show? | |
| first figures on [one machine](first-figures-one-machine.md) ([data](first-figures-one-machine.csv), [chart](first-figures-one-machine.svg)) and [many](first-figures-many-machines.md) ([data](first-figures-many-machines.csv), [chart](first-figures-many-machines.svg)) | How fast was it? | [today's figures](../docs/figures.md) |

## Mending wrong answers

| entry | question | gone |
|---|---|---|
| [hidden-crashes](hidden-crashes.md) | How do the tests see a crash that recovery hides? | |
| [submit-store](submit-store.md) | What may `submit` trust and remove in its store? | |
| [disk-budget](disk-budget.md) | How much of a node's disk may the cache keep? | |
| [starters](starters.md) | How does a command that a rank starts by name stay frozen? | |
| [outline](outline.md) | What is a frozen job planned from? | the watch on live files |
| [editable-installs](editable-installs.md) | How does an editable install get frozen code? | |
| [paths-in-words](paths-in-words.md) | Which arguments and variables lead to a snapshot? | |
| [one-word](one-word.md) | When may a run pass, and in what order does a job end? | |
| [no-gap](no-gap.md) | How do mounts under `/treecache` change hands? | |
| [changed-behind-silence](changed-behind-silence.md) | What if a file has changed, and a node that may have it is silent? | |
| [fixes-that-broke](fixes-that-broke.md) | What did testers find in these fixes, and do the promises still hold? | |
| [promises-and-documents](promises-and-documents.md) | Which promises were weakened or contradicted, and what became of each? | |

## At the limits

| entry | question | gone |
|---|---|---|
| [one-hold](one-hold.md) | When may ranks start? | the forecast |
| [age-spends-no-fetch](age-spends-no-fetch.md) | When is slow work given up? | |
| [unequal-caches](unequal-caches.md) | Where do replicas go if caches differ in size? | |
| [full-from-the-start](full-from-the-start.md) | Should a job whose input outgrows its caches count as full at once? | removed |
| [late-calls](late-calls.md) | Would one clock for each node end the late calls? | removed |
| [faults-at-full-size](faults-at-full-size.md) | Does the main job outlast its faults on 40 machines? | |
