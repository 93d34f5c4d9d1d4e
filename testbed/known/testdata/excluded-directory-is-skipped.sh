#!/bin/sh
# A rank walks its project by the prefix. It must find the file in a directory that --exclude keeps live.
d=$(mktemp -d); trap 'rm -rf "$d"' EXIT; cd "$d" || exit 2
mkdir out; echo 1 >out/result; echo 1 >main; sleep 1
got=$("$TREECACHE" local -q --nodes 1 --software . --exclude out -- find "{treecache}$d" -type f) || exit 2
echo "$got" | xargs; echo "$got" | grep -q /out/result
