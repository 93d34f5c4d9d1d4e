# Beyond 65,536 files, an unchanged small file gave `ESTALE` for another hard link's directory

Case: `many-files-forget-hard-links`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** A rank took the sizes of 70,000 files, and then of two directories of hard links. One was renamed, and reading the other gave `ESTALE` for a third of its files.

**Cause.** In a tree of that size, a small file is looked up again for each request. That went by its first name alone, and failed before a read could try the others.

**Fix.** Finding the file is now a part of what is tried by each name, for reads, locks and attributes.

**Test.** `TestAFileIsFoundAgainByAnyOfItsHardLinks`.
