# A colleague could make a job run their code, if `TREECACHE_MEMORY` was in a project's directory
Case: `job-runs-colleagues-record`. Group: `store`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The colleague put a store of his own at the name `submitted-UID`. A frozen job and a plain one both ran his snapshot.

**Cause.** Only a submission checked who owned the store. A launch read links and records by path.

**Fix.** A launch opens the store once, and reads links, records and versions through that descriptor. Each must be the user's, and no file may be open to others' writes. For a job with no mark, another user's store counts as none.

**Test.** `TestAJobRunsNoRecordThatAnotherUserCouldHaveWritten`.
