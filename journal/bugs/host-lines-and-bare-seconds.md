# Grid Engine's host lines and `--deadline 60` were refused, and `n01-04` was silently one host
Case: none. Section: 11. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `--hosts $PE_HOSTFILE` and a time with no unit gave errors. A range that was written `n01-04` became one name.

**Cause.** The readers knew none of those forms.

**Fix.** All three were mended earlier: such lines and times are read, and that name is refused unless it resolves. Checked again with `plan`, on 19 variants of two host files. Only the empty ones were refused.

**Test.** The tables in `internal/launch/hostlist/hostlist_test.go` and `cmd/treecache/flags_test.go`.
