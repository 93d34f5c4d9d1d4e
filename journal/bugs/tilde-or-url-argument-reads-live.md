# By the prefix alone, `--data=~/data/f` read live storage

Case: `tilde-or-url-argument-reads-live`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** The rank read the changed file, and the job exited 0. So it did for `sqlite:////DIR/f` and `{"train":"data/f"}`.

**Cause.** `PathsIn` knew no tilde and no URL but `file://`, and kept the quotes on a relative entry.

**Fix.** It now follows an entry that begins with `~/` or `///`, and splits valid JSON at its quotes. These gain no prefix, so one that leads into a saved tree refuses the launch. A tilde in the middle of a sentence, and `~user/`, are still not followed.

**Test.** `TestATildeAURLOrJSONThatLeadsIntoASavedTreeIsRefused`.
