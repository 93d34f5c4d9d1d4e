# A large launch whose memory lacks most of its software has no waves, and ranks get EIO

Case: `remembered-launch-has-no-waves`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: needless error
- Needs: the system's limits (load)
- Promise: docs/prefetch.md, "Waves". The brief: the root must not drown when all nodes ask at once.
- Shows: the memory has one file, and each rank opens a file of its own. The control has no earlier launch.
- Cause: remembered launches are exempt from waves.
- Fix: `trials/hold/one-hold.patch` ends the exemption.
