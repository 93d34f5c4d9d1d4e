# After a site is upgraded under a running job, its later `treecache run` steps lose `/treecache`, so a second stage reads old input and the job exits 0
Case: `tools-upgrade-gives-running-job-old-input`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer (a notice is printed, but the job completes)
- Promise: I23 (running jobs keep their caches), S11 (each `run` takes a new view). S12 excepts "another build", but this job uses only the centre's /usr/bin/treecache
- Trigger: all machines are upgraded together, as centre.md says, during a job of two stages. The script builds the same source with another `-X main.version`.
- Shows: expected `next`; stage 2 read `data`, status 0. 3 of 3; the control (the same build is installed again) is right.
- Cause: the job's listeners are the old build, so launch/site.go:useSite does without the installation. The ranks' paths then start the automatic cache, whose one view lasts for the job. By the code, `--snapshot` would not apply to those paths either.
- A fix to try: have `run` and `start` execute the job's own build (the listener's /proc/PID/exe) when they are the centre's program.
