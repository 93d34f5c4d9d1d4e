# A shared save ignored an ACL that denies
Case: none. Section: 1. Status: fixed.

**Found by** an independent tester (a model), by reading the journal and the code.

**How it showed.** A file of mode 0644 whose ACL shut one user out went into a `--public` snapshot. So did one whose group bits were only an ACL's mask, under `--group`.

**Cause.** Only modes were checked.

**Fix.** The check narrows each mode by its POSIX or NFS 4 ACL. Any rule that gives a named user or group less counts, since who belongs to the audience cannot be known. It costs a shared save two more calls for each file and directory, within `--storage-ops`. ACLs that a client does not show by those attributes, such as GPFS's own NFS 4 ACLs, are not seen.

**Test.** `TestASharedSaveGoesByACLs`, `TestSharedSavesOnRealNFS`, seen to fail without the fix. `TestAnNFS4ACLNarrowsAModeRuleByRule` covers the order of rules.
