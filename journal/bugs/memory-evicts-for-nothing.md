# A launch that could remember nothing evicted other memories first

Case: `memory-evicts-for-nothing`. Section: 11. Status: fixed.

**Found by** a reviewer (a model) of the code.

**How it showed.** A memory of 9 GiB lay on storage that [hides its quota](quota-without-fallocate.md). A launch of other software, without `TREECACHE_MEMORY_SIZE`, removed it and wrote nothing.

**Cause.** Room was made before the quota was asked about.

**Fix.** Before it evicts, the scribe asks storage to set one byte aside. That costs four operations, and only when memories are full.

**Test.** `TestAMemoryThatMayKeepNothingEvictsNoOther`, seen to fail.

**Tried and wrong.** Nothing else was tried.
