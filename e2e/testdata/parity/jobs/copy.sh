#!/bin/bash
# Tools that compare inodes as they go copy the software while ranks search it, under a lock.
# shellcheck disable=SC2016 # for the rank's shell
$RUN srun -N1 -n1 -w n2 bash -ec 'file=$(python3 -c "import greeting; print(greeting.__file__)"); cd "${file%/*}"
	exec 3<.; flock 3; out=$(mktemp -d); mkdir $out/tar
	cp -r . $out/cp & for i in $(seq 1000); do test ! -e absent$i; done; wait $!
	tar c . | tar x -C $out/tar
	diff -r --no-dereference $out/cp $out/tar; cat $out/cp/greeting.py
	flock -n "${file%/*}" true || echo excluded; rm -r $out'
