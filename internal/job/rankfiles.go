package job

import (
	"bytes"
	"encoding/gob"
	"os"
)

const (
	// RankDir is the directory below the prefix that has what a rank needs at its start. A flag that
	// names software puts it on PATH. The mount serves it, so that a node whose disk is full can still start ranks.
	RankDir = "/.treecache-rank"
	// RelocationFile is the file there that holds the job's Relocation, as a gob.
	RelocationFile = ".relocation"
	// NamesDir is the directory below the prefix that has the symlinks of Renamed.
	NamesDir = "/.treecache-names"
)

// Renamed returns a symlink with that name to a program. Both paths follow the prefix.
func Renamed(program, name string) string { return NamesDir + program + NamesDir + "/" + name }

// Submitters returns the programs by which this process's scheduler, if it has one, hands a rank's environment to a later job.
func Submitters() (names []string) {
	for variable, name := range map[string]string{"SLURM_JOB_ID": "sbatch", "PBS_JOBID": "qsub"} {
		if os.Getenv(variable) != "" {
			names = append(names, name)
		}
	}
	return names
}

// AddedVariable lists the variables that a rank has only because of relocation.
const AddedVariable = "TREECACHE_ADDED"

// MovedVariable is a search path of the entries that relocation has put under SitePrefix. The user may have put others there.
const MovedVariable = "TREECACHE_MOVED"

// submitShim stands in for a submitter on a rank's PATH. The prefix ends with this job, so the shim
// removes it from the environment, the arguments and the working directory, with all else that relocation added. It then
// runs the real program.
const submitShim = `#!/bin/bash
treecache_prefix=${0%/*/*} PATH=$PATH:
PATH=${PATH//"${0%/*}":} PATH=${PATH%:}
treecache_plain() { treecache_text=${1//"$treecache_prefix` + ScriptsDir + `"} treecache_text=${treecache_text//"$treecache_prefix"}; }
if [[ $PWD == "$treecache_prefix"* ]]; then treecache_plain "$PWD/"; cd -- "$treecache_text" || exit; fi
for treecache_name in $(compgen -e); do
	if [[ ${!treecache_name-} == *"$treecache_prefix"* ]]; then treecache_plain "${!treecache_name}"; export "$treecache_name=$treecache_text"; fi
done
unset ${` + AddedVariable + `-} ` + AddedVariable + `
for treecache_name in OMPI_MCA_orte_launch_agent PRTE_MCA_prte_launch_agent; do [[ ${!treecache_name-} != *"treecache exec"* ]] || unset $treecache_name; done
set -- "${@//"$treecache_prefix` + ScriptsDir + `"}"
exec "${0##*/}" "${@//"$treecache_prefix"}"
`

// RankFiles returns the content of each file in RankDir. It has none if the job has no software.
func (m Relocation) RankFiles() map[string]string {
	if !m.Frozen && len(m.InPlace)+len(m.Environments) == 0 {
		return nil
	}
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(m) // a buffer takes every write
	files := map[string]string{RelocationFile: encoded.String()}
	if m.SitePrefix {
		return files
	}
	for _, name := range Submitters() {
		files[name] = submitShim
	}
	return files
}
