#!/bin/bash
# run.sh WAY:JOB...: a batch script that runs each job in one way, from the same state of
# storage. It leaves in /shared/seen/WAY:JOB the job's output, exit status, and files written.
set -u
export HOME=/shared/fs/home TREECACHE_MEMORY=/shared/fs/memory LC_ALL=C
# shellcheck disable=SC1091 # install.sh printed it
. /shared/activate
treecache snapshot save "$TREE" --out /shared/fs/tree.snap >&2
copy() { rsync -a --delete --exclude=/memory --exclude='/tree.snap*' "$@"; }
copy /shared/backing/ /shared/pristine

for run; do
	case ${run%:*} in
	plain) FLAGS="" ;;
	no-flag) FLAGS=-q ;;
	software) FLAGS="-q --software $TREE" ;;
	in-place) FLAGS="-q --in-place $TREE" ;;
	snapshot) FLAGS="-q --snapshot /shared/fs/tree.snap" ;;
	snapshot-in-place) FLAGS="-q --snapshot /shared/fs/tree.snap --in-place $TREE" ;;
	esac
	echo "$SECONDS s: $run" >&2
	{
		env -C /shared/fs/project FLAGS="$FLAGS" RUN="${FLAGS:+treecache run $FLAGS --}" bash -eo pipefail "/shared/parity/jobs/${run#*:}.sh"
		echo "exit $?"
	} >"/shared/seen/$run" 2>"/shared/seen/$run.errors"
	copy --dry-run --out-format=%n /shared/backing/ /shared/pristine | sort | while read -r name; do
		file=/shared/backing/${name#deleting }
		if [[ -f $file ]]; then
			echo "$name $(stat -c '%a %U %G' "$file") $(cksum <"$file")"
		elif [[ ! -e /shared/pristine/$name ]]; then
			echo "$name $(stat -c '%a %U %G' "$file")"
		fi
	done >"/shared/seen/$run.files"
	copy /shared/pristine/ /shared/backing
done
