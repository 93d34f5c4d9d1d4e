# Input was remembered if `--path` reached it by symlinks

Case: `safety2-input-behind-link-remembered`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users can read or change.

**How it showed.** With `--software . --path train`, where `train` holds links into `raw`, the home got 62 MiB for 60 MiB of input.

**Cause.** Only the real paths of the named directories were left out.

**Fix.** When the root reads a link in the input, the directory of its target counts as input too, or only the target if that directory is the software's top. A target that is spelled with another link in its middle is not followed.
Files that no flag names cannot be told from software, and the guide now says what input is.

**Test.** `TestWhatTheInputLinksToIsNotRemembered`, seen to fail without the fix.

**Tried and wrong.** Leaving out only each target: the files beside it are fetched ahead, before their own links are read.
