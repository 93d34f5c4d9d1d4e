#!/bin/sh
# In a fresh clone, git's index is no newer than the files, so git runs their filter to see whether they have changed.
# The filter of Git LFS writes in .git, as this one does, so `git describe --dirty` fails under the prefix.
#   CONTROL=1   `git status` has run on storage since the clone
# Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d); trap 'rm -rf "$d"' EXIT; cd "$d" || exit 2
git init -q && git config user.name test && git config user.email test@example.org || exit 2
git config filter.large.clean 'tee .git/large.tmp'; git config filter.large.required true
echo '*.bin filter=large' >.gitattributes; echo 1 >weights.bin
git add . && git commit -qm first && touch -r weights.bin .git/index || exit 2
sleep 2; [ -z "${CONTROL:-}" ] || git status >/dev/null
got=$("$TREECACHE" local -q --nodes 1 --no-remember -- sh -c 'git -C "$0" describe --always --dirty || echo failed' "{treecache}$d") || exit 2
[ "$got" = failed ] && { echo "WRONG: git could not describe the clone"; exit 1; }
echo "RIGHT: git described the clone"
