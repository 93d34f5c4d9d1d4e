# At a site with `job_container/tmpfs`, a worker that `ssh` starts reads and writes live storage in a directory that is cached in place
Case: `clients-site-ssh-misses-cover`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: S13, "The batch script, other steps and your `ssh` sessions all see the cached directory, and none of them can write to it" (centre-runs); S15, since known-issues marks the `ssh` case with †; B1, B5.
- Trigger: plain use, at a centre that has `job_container/tmpfs`, and whose `sshd` does not put sessions in the job's namespace (no `pam_slurm_adopt`, or `join_container=false`). The launch has `/treecache`.
- Shows: the driver reads `old`. Its worker reads `new` at the same path (and `old` under `/treecache`), creates a file there, and the job is `COMPLETED`. 3 of 3 (Slurm 24.11 and 22.05). It is right with `srun` (the control), and by `ssh` without `job_container/tmpfs`.
- Cause: attach/site/requests.go:cover attaches only in `h.inJob`, while `take` mounts the front in the machine's namespace and mirrors it into the job's.
- A fix to try: make each cover in both namespaces; the directory has to be opened as the user in the machine's too.
