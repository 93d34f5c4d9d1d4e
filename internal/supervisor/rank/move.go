package rank

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// A mover puts the prefix before the paths in a rank's command and environment that
// lead into certain trees. That serves software which can be relocated, and needs no
// namespace.
type mover struct {
	prefix string
	shims  []string
	Trees  []string
	// OpenSSL is the settings file of a conda environment among them, whose library
	// knows it by an absolute path, and reads it in every Python that imports ssl.
	OpenSSL string
}

// submitters are the programs that hand a rank's environment to a later job, by the
// variable that shows their scheduler.
var submitters = map[string]string{"SLURM_JOB_ID": "sbatch", "PBS_JOBID": "qsub"}

// submitShim takes the prefix off again, since it ends with this job.
const submitShim = `#!/bin/bash
treecache_prefix=${0%/*/*}/mnt PATH=$PATH:
PATH=${PATH//"${0%/*}:"} PATH=${PATH//"$treecache_prefix` + job.ScriptsDir + `"} PATH=${PATH%:}
for name in $(compgen -e); do export "$name=${!name//"$treecache_prefix"}"; done
exec "${0##*/}" "${@//"$treecache_prefix"}"
`

// Move has the ranks of the node in dir reach trees by its prefix.
func Move(dir job.Dir, trees []string) error {
	if len(trees) == 0 {
		return nil
	}
	m := mover{Trees: trees}
	for _, tree := range slices.Backward(trees) {
		if _, err := os.Lstat(dir.Mount() + tree + "/ssl/openssl.cnf"); err == nil {
			m.OpenSSL = tree + "/ssl/openssl.cnf"
		}
	}
	list, _ := json.Marshal(m) // never fails
	err := os.WriteFile(dir.Entrance()+"/moves", list, 0o600)
	for variable, name := range submitters {
		if os.Getenv(variable) != "" {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir.Entrance(), name), []byte(submitShim), 0o700))
		}
	}
	return err
}

func moverOf(dir job.Dir) (m mover, err error) {
	m.prefix = dir.Mount()
	list, err := os.ReadFile(dir.Entrance() + "/moves")
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	m.shims = []string{dir.Entrance()}
	return m, errors.Join(err, json.Unmarshal(list, &m))
}

func (m mover) path(p string) string {
	if job.WithinAny(filepath.Clean(p), m.Trees) {
		return m.prefix + p
	}
	return p
}

// word moves a path, a list of paths, or either after an equals sign.
func (m mover) word(w string) string {
	if name, value, ok := strings.Cut(w, "="); ok && !filepath.IsAbs(w) {
		return name + "=" + m.word(value)
	}
	paths := strings.Split(w, ":")
	for i, p := range paths {
		paths[i] = m.path(p)
	}
	return strings.Join(paths, ":")
}

func (m mover) command(words []string) (moved []string) {
	for _, w := range words {
		moved = append(moved, m.word(w))
	}
	return moved
}

func (m mover) environ(settings []string) (moved []string) {
	if m.OpenSSL != "" && os.Getenv("OPENSSL_CONF") == "" {
		settings = append(settings, "OPENSSL_CONF="+m.OpenSSL)
	}
	for _, setting := range settings {
		switch name, value, _ := strings.Cut(setting, "="); {
		case slices.Contains(job.WrittenVariables, name):
		case name == "PATH":
			dirs := slices.Clone(m.shims)
			for dir := range strings.SplitSeq(value, ":") {
				if m.path(dir) != dir {
					dirs = append(dirs, m.prefix+job.ScriptsDir+dir)
				}
				dirs = append(dirs, m.path(dir))
			}
			setting = "PATH=" + strings.Join(dirs, ":")
		default:
			setting = name + "=" + m.word(value)
		}
		moved = append(moved, setting)
	}
	return moved
}

// starter returns what the mount offers in place of a script under the prefix, or
// else program itself.
func starter(program string) string {
	prefix := os.Getenv(job.PrefixVariable)
	if rest, ok := strings.CutPrefix(program, prefix+"/"); ok && prefix != "" {
		if _, err := os.Stat(filepath.Join(prefix, job.ScriptsDir, rest)); err == nil {
			return filepath.Join(prefix, job.ScriptsDir, rest)
		}
	}
	return program
}
