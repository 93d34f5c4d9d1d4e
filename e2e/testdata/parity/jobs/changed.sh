#!/bin/bash
# Input gains a hard link after the cache has started. Each tool must be right or fail, and so must the job.
# shellcheck disable=SC2016 # for the rank's shell
$RUN srun -N1 -n1 -w n2 bash -c 'ln data/train.csv data/link.csv; data=${TREECACHE_PREFIX-}$PWD/data/train.csv
	judge() { if got=$(bash -o pipefail -c "$2" "$data") && [[ $got != "$1" ]]; then echo "wrong: $2: $got"; else echo "right or failed"; fi; }
	judge 3388895 "wc -c <\$0"
	judge 3387895 "tail -c +1001 \$0 | wc -c"
	touch -d yesterday /tmp/stale
	judge made "make -s -f - <<<\"/tmp/stale: \$0; @echo made\""
	judge 3388895 "rsync -u \$0 /tmp/stale && wc -c </tmp/stale"
	rm /tmp/stale' || echo "status $?"
