package launch

import (
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A FirstUse is what the job's own cache is planned from, as other caches are from the command of `treecache run`.
type FirstUse struct {
	// Start is that of the process whose call waits, and Path is what the call names. Either may be hidden.
	procfs.Start
	Path string
	// Groups are that process's, and the job's.
	Groups []int
}

func firstUseBy(thread int) FirstUse {
	return FirstUse{procfs.StartOf(thread), procfs.Thread(thread).AskedPath(), procfs.Thread(thread).Groups()}
}

// ReadFirstUse reads a starter's input.
func ReadFirstUse(input io.Reader) (*FirstUse, error) {
	data, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	return job.Decode[FirstUse](data)
}

// completed adds what this host's processes of a job tell. A task that Slurm is just starting is hidden, so
// the launcher stands for it, or else the script. And one that came by ssh lacks the variables of the job's submission.
func (u FirstUse) completed(id string) FirstUse {
	var script, launcher procfs.Start
	ownSession, _ := unix.Getsid(0)
	for _, pid := range procfs.Others() {
		if session, _ := unix.Getsid(pid); session == ownSession || job.SchedulersJob(procfs.EnvironOf(pid)) != id {
			continue
		}
		start := procfs.StartOf(pid)
		if _, err := cmdline.Parse(start.Command); err == nil || launcher.Command == nil {
			launcher = start
		}
		if script.Command == nil {
			script, u.Groups = start, slices.Concat(u.Groups, procfs.Thread(pid).Groups())
		}
	}
	if len(u.Environ) == 0 {
		u.Start = launcher
	}
	for _, setting := range script.Environ {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "TREECACHE_") && job.Getenv(u.Environ, name) == "" {
			u.Environ = append(u.Environ, setting)
		}
	}
	return u
}

// underPrefix matches a path under the prefix, in an argument or a variable.
var underPrefix = regexp.MustCompile(regexp.QuoteMeta(job.PrefixMark) + `(/[^\s:,;'"()<>|&]*)`)

// OnStorage returns u's command and environment with storage's own paths, and the paths that had the prefix.
func (u FirstUse) OnStorage() (command, environ, paths []string) {
	const mostPaths = 64
	strip := func(words []string) []string {
		words = job.Marked(words)
		for _, word := range words {
			for _, match := range underPrefix.FindAllStringSubmatch(word, -1) {
				if len(paths) < mostPaths && !slices.Contains(paths, match[1]) {
					paths = append(paths, match[1])
				}
			}
		}
		return job.Fill(words, "")
	}
	if path, is := strings.CutPrefix(u.Path, rpc.Prefix+"/"); is {
		paths = []string{"/" + path}
	}
	command, environ = strip(u.Command), strip(u.Environ)
	return command, environ, paths
}
