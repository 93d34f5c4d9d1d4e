# A centre's record of a healthy job often says that nodes were down, and lacks all that their ranks read

Case: `record-calls-healthy-node-down`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: wrong answer
- Needs: plain use (`records`, and a short job with the automatic cache)
- Promise: docs/monitoring.md: an automatic cache's totals lack only "its last moments". `down` lists nodes that did not answer.
- Shows: two nodes each read 8 bytes, and the job ends over a second later. Expected `nodes_up` 2 and `read_bytes` 16. Got 1 and 8, with n2 in `down`. The script showed it in 3 runs of 3, on both Slurms, by its second job. In another run, 10 of 25 records were wrong. Control, with `treecache run`: 0 of 2 runs. Longer jobs are polled less often, so it should be rarer there.
- Cause: inferred from the times. Each wrong record's `as_of` was within 0.21 s of its `ended`. `recorder.follow` (internal/launch/record.go) goes on polling while the job's other nodes end. `RecordedLaunch.Update` (internal/status/record.go) replaces whole totals with those partial ones, and guards only `storage`.
- Fix: drop any poll that finishes after the job's end has begun. Never let `ranks` or `problems` go down.
