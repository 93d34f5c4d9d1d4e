# If a rank's host was cut off as its job was cancelled, the other hosts left under it when it came back

Case: `cut-at-cancel-ends-cache-under-rank`. Section: 10. Status: fixed.

**Found by** an independent tester (a model), on four hosts with a real `sshd`. It also showed at d0525c56.

**How it showed.** `run` got SIGTERM while the host of its only rank was cut off. The others waited for that host, and left within 10 s of its return. The rank's next read of a new file was killed.

**Cause.** That host had missed its last orders, and still believed in its launcher. The others do not wait for such a host, whether or not it has ranks.

**Fix.** Asked by a host that has had its last orders, it says that it is busy for as long as it has ranks. The same trial then read its file, and left nothing behind.

**Test.** `TestHostsStayForTheRanksOfOneThatHasMissedItsLastOrders`.

**Tried and wrong.** Reasoned through, and not built: to pass the last orders on to it. Silent hosts get theirs first, and would dismiss the rest before the launcher had finished asking.
