# A wrapped rank that started as its launch ended found no files

Case: `rank-starts-as-cache-ends`. Group: `one-word`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The command started a rank in the background and ended. Within 25 rounds, a rank was admitted and then lost its prefix, and `run` exited 0.

**Cause.** Hosts counted their ranks while they still admitted new ones.

**Fix.** A host refuses ranks before it counts them, both for the launcher's last barrier and when its agent ends. If the cache then stays for ranks, it admits them again.

**Test.** `TestARankThatComesOnceItsHostHasCountedIsRefused`, which holds the end open at that point, and `TestEveryHostRefusesRanksAndIsCountedBeforeAnyIsDismissed`.
