# `doctor` passes `packs-dir = $TMPDIR` and `interface = eth0, fast0` in site.conf, and each gets every job that uses `/treecache` cancelled
Case: `tools-doctor-passes-fatal-site-conf`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: harm to a centre
- Promise: O10; centre.md: "run `treecache doctor`, because a bad value makes every launch fail"
- Trigger: either line in site.conf; also an interface that the nodes lack.
- Shows: no FAILED on the login node or under `srun --exclusive`; then "the job's cache cannot start", and the job is cancelled. 3 of 3 for each; the control (good values) is right.
- Cause: site_defaults.go:checkDefaults runs f.check and CheckTuning, but packs-dir is checked only in memory.go:planPacks, and the interface only on the nodes.
- A fix to try: move the check of packs-dir to f.check, and have doctor match the interface on a compute node.
