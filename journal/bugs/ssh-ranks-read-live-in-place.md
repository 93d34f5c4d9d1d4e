# With `--in-place`, a worker that a rank starts by `ssh` reads newer bytes than the rank, and the job exits 0

Case: `ssh-ranks-read-live-in-place`. Section: 6. Status: limit.

**How it showed.** A rank ran `ssh n2 cat FILE` after FILE had changed. The rank read the old bytes, and its worker the new ones.

**Cause.** The worker is a child of `sshd`, and so starts in the machine's own mount namespace.

**Why it is a limit.** An ordinary user cannot mount in that namespace, nor choose where `sshd` starts a process. All that is left is to change the command that `ssh` is given, by a shim on the rank's `PATH`.
That was not built. It is passed by `/usr/bin/ssh` and by libraries such as paramiko, it would have to rewrite a remote shell's text, and it cannot tell the job's hosts from others by their many names.
The command does not show whether a rank will call `ssh`, so there is nothing to refuse. Since [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group meets this only with `--in-place`.

**Remedy.** Start workers with `srun`, or give them paths under the prefix. At a site installation every process sees the tree.

**Test.** The script, expected to fail.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
