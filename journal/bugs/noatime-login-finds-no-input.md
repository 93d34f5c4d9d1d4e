# With `/tmp` mounted `noatime`, a script under `salloc` finds no input under the prefix, and the job exits 0
Case: `noatime-login-finds-no-input`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "0 cases done", and exit 0.

**Cause.** A use of the prefix on a login node showed only in a symlink's access time.

**Fix.** Under `noatime` those links lead on to links in `/dev/shm`, whose times are watched. [That may be `noatime` too](noatime-everywhere-finds-no-input.md).

**Cost.** An empty directory stays in such a login node's `/dev/shm`.

**Test.** `TestAUseOfThePrefixOnALoginNodeIsNoticedWithoutAccessTimes` failed without the fix. The case is right 5 of 5.

**Since then.** [Such a script is refused](../scripts.md), and the tests assert that instead.
