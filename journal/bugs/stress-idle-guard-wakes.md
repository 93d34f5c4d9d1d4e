# An idle cache process wakes about 25 times a second, and not 4
Case: `stress-idle-guard-wakes`. Group: `later`. Status: open.

**Reopened.** The case passes at ee62eeb2 and fails at 8ed54833, in both of two runs. The cause is not traced; the cache process's new watch over the node's other processes is the suspect. The earlier entry follows.


