# Where directories report a small `st_size`, opening one file lists the whole directory first, and gives EIO if that is long

Case: `stress-flat-size-dir-eio`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** One `cat` among 1,500,000 names waited 25 s and failed.

**Cause.** Only `st_size` could say that a directory goes by name.

**Fix.** A listing that passes 131,072 names publishes an empty first page, which marks it as huge. Lookups then go by name, and the rest comes in runs. The case's `cat` takes 13 s.

**Test.** `TestADirectoryWhoseSizeHidesHowHugeItIsGoesByName`, seen to fail.

**Tried and wrong.** At first only the view and the root heeded the mark. The case still failed, since guessing ahead also waited for the whole listing, inside the rank's lookup.
