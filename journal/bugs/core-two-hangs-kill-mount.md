# If a node's cache process hangs a few seconds after its mount process, the mount is lost for good
Case: `core-two-hangs-kill-mount`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: lost mount
- Promise: M12, C14: a mount or cache process that hangs is replaced, and ranks only wait. M15 allows a new mount process 20 s, but it gets about 8. This was a lead.
- Trigger: The mount process is frozen (cgroup v2), and the cache process 6 s later. Delays of 5 and 8 s showed too, and 3 s did not.
- Shows: "Its mount process could not be replaced", moments before the cache process is replaced. Reads then give ENOTCONN. The control (only the mount process) passes. 2 of 2 runs; the control passed each time.
- Cause: In the supervisor, newGap counts longestGap from when the old front fell silent. The new front waits for the hung cache process, which is killed only after up to 18 s.
- A fix to try: During a gap, replace a silent cache process at once, or do not count that wait.
