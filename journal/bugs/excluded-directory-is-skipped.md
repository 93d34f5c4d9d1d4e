# By the prefix, a directory that `--exclude` names is a symlink, which `find` and `os.walk` do not enter

Case: `excluded-directory-is-skipped`. Section: 5. Status: refused.

**Found by** an independent tester (a model) of the clients.

**How it showed.** `find {treecache}/project -type f` left out all below the excluded directory, and exited 0.

**Cause.** A symlink to storage stood in for it, so that a program which found it from its own path could write there.

**No fix exists.** As a directory it would be frozen and read-only, which `--exclude` exists to prevent, and to pass writes on would break rule 2. A bind mount needs a user namespace.

**Tried and wrong.** A trial build listed the link as a directory, in the hope that walkers would enter it or fail aloud. `find`, `os.walk`, `tar` and `grep -r` all still left it out, with no error.
To fail the job when its parent is listed would fail every Python import from there.

## The rule

The view has no holes, and the symlinks are gone. `--exclude` only keeps software from being found. It is refused if it overlaps anything that the launch caches or names by the prefix.
While code of `--software` or `--snapshot` goes by the prefix, it is also refused for all but an environment, since that code reaches any directory from its own path.

**Cost.** Code that writes beside its own `__file__` cannot be cached. A tree in place can no longer have a part left out; name its other parts.
After `treecache start`, a later step can still name an excluded directory by the prefix, and then gets the snapshot's true files.

**Tests.** `TestAnExclusionThatCannotTakeEffectIsRefused` and `TestAProjectWritesByRelativePathsAndCannotExcludeAPart`. They replace the tests of the symlinks, which the files of earlier bugs still name.
