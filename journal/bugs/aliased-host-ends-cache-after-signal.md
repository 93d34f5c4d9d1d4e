# If the host file had another name for the launcher's host, a signal ended the whole cache

Case: `aliased-host-ends-cache-after-signal`. Group: `one-word`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** SIGUSR1 ended every `ssh`. Three seconds later all agents left, and healthy hosts found no files. Outside a scheduler's job, the daemon of `start` ended too.

**Cause.** The launcher's own host was reached by `ssh` as well, so no agent had a stream left, and each took the launcher for dead.

**Fix.** An agent on the launcher's machine goes by the launcher's lock, whatever that machine is called, and the others stay for it. The daemon stays while that agent does. `ssh` is also shielded from SIGUSR1.

**Test.** `TestACacheOutlivesEverySSHThoughItsOwnHostHasAnotherName`, which kills each `ssh`.

**Left.** If the launcher is on none of the hosts and loses every stream, idle hosts still leave. Only wrapped ranks can use such a cache, and they are then refused.
