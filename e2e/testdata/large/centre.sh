#!/bin/bash
# Usage: centre.sh [ENV]
#
# Lays out what docs/large-jobs.md names, inside testbed/slurm/cluster. One mock server, on port 7001, is behind /home,
# /projects, /sw and the directory above the conda environment ENV. It is read-only, so /scratch is a plain directory.
set -euo pipefail
[[ -e /run/cluster/bin/on ]] || exit 2 # anywhere else, this would change a real machine
env=${1-} here=$(realpath "$(dirname "$0")")
mkdir -p /home /projects /sw /shared/world
install -do scientist /scratch/me
cd /shared/world

mkdir -p me/{miniforge3/bin,.local/bin,go/bin} lab/{data,me/study}
[[ -z $env ]] || mount --mkdir --bind "$env" "${env##*/}"
cp /shared/bin/treecache me/go/bin
cat >me/miniforge3/bin/activate <<END
export CONDA_PREFIX=\${1/#torch/$env}
export PATH=\$CONDA_PREFIX/bin:/home/me/miniforge3/condabin:\$PATH
END
mkdir me/miniforge3/condabin
seq 1000 >lab/data/numbers
cp "$here"/*.py lab/me/study

python=$(basename "$(realpath /usr/bin/python3)")
mkdir -p lab/env/{bin,conda-meta,"lib/$python/lib-dynload"}
cp "/usr/bin/$python" lab/env/bin/python
cp -r "/usr/lib/$python"/{os.py,encodings} "lab/env/lib/$python"
echo 'answer = "simulated"' >"lab/env/lib/$python/physics.py"
chown -R scientist lab

mkdir -p modules openmpi/{bin,lib} solver/bin
cp /usr/bin/{orted,mpirun} openmpi/bin
cp /usr/lib/*/lib{mpi,open-rte,open-pal}.so.40 openmpi/lib
cp -rL /usr/lib/*/openmpi/lib/openmpi3 openmpi/lib/openmpi
mpicc "$here/solve.c" -o solver/bin/solve -Wl,-rpath,/sw/openmpi/lib
cat >modules/openmpi.lua <<'END'
prepend_path("PATH", "/sw/openmpi/bin")
prepend_path("LD_LIBRARY_PATH", "/sw/openmpi/lib")
setenv("OPAL_PKGLIBDIR", "/sw/openmpi/lib/openmpi")
END
echo 'prepend_path("PATH", "/sw/solver/bin")' >modules/solver.lua

# login is what the user's shell has before it submits a job.
cat >/shared/login <<'END'
export HOME=/home/me PATH=/home/me/.local/bin:/home/me/go/bin:$PATH MODULEPATH=/sw/modules
. /usr/share/lmod/lmod/init/bash
cd /projects/lab/me/study
END

cd /
read -r < <(standin serve --listen 10.1.0.254:7001 --dir /shared/world --ops 0)
for run in env "on n"{1..4}; do
	for point in /home /projects /sw ${env:+"${env%/*}"}; do
		read -r < <($run standin mount --server 10.1.0.254:7001 "$point")
	done
done
