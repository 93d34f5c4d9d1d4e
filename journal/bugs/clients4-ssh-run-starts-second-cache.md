# After `start`, `ssh NODE treecache run` starts a second cache, which has a later snapshot

Case: `clients4-ssh-run-starts-second-cache`. Section: 6. Status: refused.

**Found by** an independent tester (a model) of the clients and launchers.

**How it showed.** One step read a file's old bytes, and the step that came by `ssh` its new ones. Both exited 0.

**Cause.** A step finds its job's cache by a variable, and `ssh` passes on neither that nor the job's number.

**Fix.** None was built. Such a step looks just like a job of its own by the same user. To join whatever cache is on the machine would bring back [`clients-exec-joins-earlier-job`](clients-exec-joins-earlier-job.md), and to refuse would stop two jobs from sharing one.

**What could tell them apart.** Neither was built. Where `pam_slurm_adopt` is in use, the step's cgroup names its job. Elsewhere `SSH_CONNECTION` names the client's socket, whose process on the other host has the job's variables. That needs a new request between hosts, and fails with a shared `ssh` connection.

**A narrower refusal** was only reasoned about: refuse a `run` with no job's number that came by `ssh` from a host of a running cache. It would fail a second job that shares both hosts, or the user's own login from there.
The cgroup is no proof either, since `pam_slurm_adopt` may pick the newest job when a user has several on the node.

**Refused since.** A launch that came by `ssh`, with no job and no `--hosts`, stops if one of the user's agents on that machine serves a script on named hosts. That also stops the user's own login there, so the message gives `--hosts <(hostname)`. Two launches with no scheduler and no host file still share a machine.

**Test.** `TestARunThatComesBySSHStartsNoSecondCacheBesideAScripts`.
