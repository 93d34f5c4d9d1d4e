# A call that the mount does not decode left the prefix by a symlink in place

Case: `unknown-call-leaves-prefix-by-link`. Status: fixed.

**Found by** an independent tester (a model), by reading c3d30939.

**How it showed.** `open_tree` from a descriptor under the prefix followed a link in place to live storage. A 32-bit `openat`, run by hand, opened the live file for writing.

**Cause.** [The guess at such a call's path](socket-through-link-in-place-fails.md) took a relative one to start at the working directory.

**Fix.** The guess is deleted. Such a call gets [the link that leads rightly either way](hidden-process-cannot-write-through-link.md), which did not exist when the guess was made.

**Cost.** A 32-bit program's `readlink` may give that relative text.

**Test.** `TestAnUnknownCallFromADirectoryUnderThePrefixStaysThere`.
