# If the site helper has died and a rank then gets an error, the cache kills itself half-way, and a reader cannot be killed until Slurm has drained the node
Case: `clients-site-dead-helper-drains-node`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: hang, and harm to a centre
- Promise: B3, "Nothing hangs"; S16 and S17: with a dead helper the job is cancelled, and the epilog removes everything "even if the helper has died" (centre).
- Trigger: one ordinary fault, the helper's death at any earlier time in the job, and then any `ESTALE` or `EIO` on that node, such as from an edited input.
- Shows: the job is cancelled, but the reader stays in state D (`request_wait_answer`) through SIGKILL, and the standby in state T. Slurm drains the node with "Kill task failed"; after that the reader is gone, and the stopped standby is left. With Slurm's default times the job was still `COMPLETING` after 45 s. A race: 3 of 6 jobs by hand, and 2 of 15 in the script, which showed it in 2 of 3 runs (Slurm 24.11 and 22.05). So one pass proves no fix. With the helper alive, 8 jobs end cleanly.
- Cause: inferred from the states. door.EndJob falls back to `j.End` in the mount process. door/job.go:IsCache goes by descent from the holder or from the caller, so with the holder dead, the listener, standby and supervisor count as the job's. `kill` sends them all SIGSTOP and then SIGKILL one by one. The mount process dies with its supervisor before it gets to the standby, which is left stopped with the FUSE connection in its socket.
- A fix to try: tell the cache's processes by something that outlasts the holder, such as the listener's session or ID, or have the listener end the job.
