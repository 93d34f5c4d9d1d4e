# In a frozen job, a live file that changed as the launch started was shown as a directory

Case: `changed-live-file-shows-as-directory`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `os.path.isfile` was false for a file of `submit --exclude`, so the program took its defaults and exited 0.

**Cause.** `view.Uncover` put an empty directory in place of any refusal.

**Fix.** The name is listed, and its lookup gives the refusal.

**Test.** `TestAnUncoveredFileThatIsRefusedIsListedAndHasNoAttributes`.
