# Each brief pause of one node cost the other nodes' cache processes memory for good

Case: `each-pause-leaks-memory`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Four nodes preloaded 40,000 small files, and one was paused for 3 s, 30 times. Two healthy cache processes grew by 2 MB a pause.

**Cause.** Mending keeps every copy again, and each time the store added it to its segment's list of last copies. So did a copy that was lowered and raised.

**Fix.** A copy is listed when it is written or first raised.

**Test.** `TestACopyThatIsKeptAgainIsListedOnce`.
