# At a site, a symlink to a `/treecache` path takes a later `treecache run` into the automatic cache's older view, so its ranks read old input and exit 0
Case: `clients-site-link-leads-to-other-view`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: S12, "`{treecache}` always leads to that launch's own view" (centre-runs); "use `treecache run`, which takes a new view each time" for files that the job has written (centre-jobs); B1, M5.
- Trigger: plain use. A link was made as `ln -s /treecache/projects/mesh/grid`; the manual says that such paths can be saved, and installers that run under the prefix make them. One step uses `/treecache`, the script rewrites the file, and then runs `treecache run` with `{treecache}`.
- Shows: under the launch's own prefix, each rank reads `new` by the file's name and `old` by the link, with no message and exit 0. 3 of 3 (Slurm 24.11 and 22.05). With a link by the ordinary path both are `new`. Unlike `auto-second-run-runs-old-code`, nothing on the line or in the variables names `/treecache`.
- Cause: inferred. The target is not taken for `Shared`, so front/mount/links.go:target leaves it as it is, and the kernel follows it out of the launch's mount.
- A fix to try: treat a target below `job.SitePrefix` as the storage path that it stands for, and give it this launch's prefix.
