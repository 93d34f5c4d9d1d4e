# If the host file of LSF or a like scheduler does not parse, `run` caches on one host only; ranks elsewhere find no input, and the job exits 0
Case: `tools-unparsed-host-file-finds-no-files`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: L23, B4
- Trigger: `LSB_DJOB_HOSTFILE` has two hosts, one of which has a name that hostlist refuses (`r1-r2`; by the code also digits alone). No fault.
- Shows: expected a refusal; "n2 did 0 cases", "the cache was used", exit 0. 3 of 3; the control (`r1-c2`) is right.
- Cause: launch/unsupported.go:checkOneHost drops the error of hostlist.ReadFile.
- A fix to try: refuse if the variable is set and the file cannot be read or parsed.
