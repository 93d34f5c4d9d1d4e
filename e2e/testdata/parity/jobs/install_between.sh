#!/bin/bash
# A package is upgraded between steps: first after `start`, then within a script that `run` was given.
export PYTHONDONTWRITEBYTECODE=1
cat >upgrade <<'END'
packages=$(echo "$VIRTUAL_ENV"/lib/python3*/site-packages)
rm -rf "$packages/extra"; mkdir "$packages/extra"; echo "print($1)" >"$packages/extra/__init__.py"
END
bash upgrade 1
(
	# shellcheck disable=SC2086 # a list of words
	[[ -z $FLAGS ]] || eval "$(treecache start $FLAGS)"
	${RUN:+treecache run --} srun -N1 -n1 -w n2 python3 -c 'import extra'
	bash upgrade 2
	${RUN:+treecache run --} srun -N1 -n1 -w n2 python3 -c 'import extra'
	[[ -z $FLAGS ]] || treecache stop
)
$RUN bash -ec 'step() { srun -N1 -n1 -w n2 python3 -c "import extra"; }; step >/dev/null; bash upgrade 3; step'
