# A listener that was killed in the last second of a `run` failed the job
Case: `site-listener-killed-at-end-fails-run`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** All ranks had read their input, and `run` said that the host was lost.

**Cause.** The launcher asked a silent host only once, and its port is closed until the holder has started another listener.

**Fix.** It asks again while the host refuses, for up to 6 s. A listener that is paused as a `run` ends was not looked at.

**Cost.** A launch ends up to 6 s later if a host is up but has lost both its listener and its holder.

**Test.** `TestAListenerThatIsStartingAgainIsAwaited`. The case was right 5 times of 5.
