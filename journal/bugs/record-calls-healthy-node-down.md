# A centre's record of a healthy job often says that nodes were down, and lacks all that their ranks read

Case: `record-calls-healthy-node-down`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: wrong answer
- Needs: plain use (`records`, and a short job with the automatic cache)
- Promise: docs/monitoring.md: an automatic cache's totals lack only "its last moments". `down` lists nodes that did not answer.
- Shows: two nodes each read 8 bytes, and the job ends over a second later. Expected `nodes_up` 2 and `read_bytes` 16. Got 1 and 8, with n2 in `down`. The script showed it in 3 runs of 3, on both Slurms, by its second job. In another run, 10 of 25 records were wrong. Control, with `treecache run`: 0 of 2 runs. Longer jobs are polled less often, so it should be rarer there.
- Cause: inferred from the times. Each wrong record's `as_of` was within 0.21 s of its `ended`. `recorder.follow` (internal/launch/record.go) goes on polling while the job's other nodes end. `RecordedLaunch.Update` (internal/status/record.go) replaces whole totals with those partial ones, and guards only `storage`.

**Fix.** A poll that misses more nodes than the one before is dropped, so a node is down only if the first host outlives it by a whole poll. Ranks' counts and errors never go down. The first host cannot see when another's epilog begins, so an epilog that is over a poll late there still shows the others as down.

**Test.** `TestARecordCallsANodeDownOnlyIfTheJobOutlivesIt`.
