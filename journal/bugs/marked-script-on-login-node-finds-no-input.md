# A script whose line has `{treecache-exec}` finds no input on a login node, and the job exits 0
Case: `marked-script-on-login-node-finds-no-input`. Group: `past-the-cache`. Status: open.

**Found by** the developer (a model) who refused [other scripts there](noatime-everywhere-finds-no-input.md). The manual of 57faf446 already said that nothing happens.

**Cause.** A line with the mark counts as a launcher's, such as `ssh HOST {treecache-exec} PROGRAM`, and a launcher may run outside the hosts. But a task farm's own script can use the prefix too, and gets `ELOOP`.

**A fix to try.** Refuse it if the command's first program is a shell script. That would also stop a centre's wrapper around its launcher, and farms that use the prefix only in their tasks. It was not built.

**Test.** Its script.
