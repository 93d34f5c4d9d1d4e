# A quoted option in site.conf's `remote-shell` passes `doctor`, and fails every launch that uses it

Case: `remote-shell-keeps-quotes`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: a rare set-up
- Promise: docs/centre.md: `remote-shell` is a command, and `treecache doctor` finds a bad value.
- Shows: the line is `remote-shell = ssh -T -o 'BatchMode=yes'`, which works in a shell. Expected a working launch, or a refusal by `doctor`. `doctor` exited 0. A launch with `--hosts` failed with "Bad configuration option: 'batchmode", and did not name site.conf. 3 runs of 3. Control, no quotes: 0 of 3.
  Once, `-o "StrictHostKeyChecking no"` made ssh take `no` for the host.
- Cause: proved from the code and the parser's output. `Config.readLine` (internal/site/helper/config.go) trims quotes from each end, even unpaired. cmd/treecache/launch.go then splits the value by `strings.Fields`.

**Fix.** `site.conf` drops only quotes around a whole value, and the command is split by the shell's rules. Unpaired quotes are refused, by `doctor` too.

**Test.** `TestOnlyQuotesAroundAWholeDefaultAreDropped`, and `TestWithAnInstallationStatusOfAJobPassesOverAHostThatDoesNotAnswer`.
