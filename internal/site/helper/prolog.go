package helper

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// A Job is what a scheduler tells the prolog of a job that has its nodes to itself.
type Job struct {
	rpc.Job
	// Namespace is the file of the job's own mount namespace, if it has one.
	Namespace string
	// Slurm says that the site helper must find the job's namespace and place, which do not exist yet.
	Slurm bool
	// ChecksScript says that no TaskProlog stops a batch script which Slurm cannot start in WorkDir, so the prolog must.
	ChecksScript bool
	// SlurmTime is how much longer the prolog may wait for slurmctld.
	SlurmTime time.Duration
	// KillWait is the longest that ranks may still run on other nodes, once the epilog has begun on this one.
	KillWait time.Duration
	// Program is the path of this one.
	Program string
	// Refusal, unless it is empty, says why the job cannot have a cache here. Only a use of the prefix then fails.
	Refusal string
	Config  Config
}

// jobID admits those of Slurm, PBS and Flux, and nothing that a file's name or the mount table treats specially.
// A counted repeat of all letters would take every process 4 ms and 3 MB to compile, so the length is checked apart.
var jobID = regexp.MustCompile(`^[\pL\d][\pL\d_.\[\]-]*$`)

const longestID = 100

func checkID(id string) error {
	if utf8.RuneCountInString(id) > longestID || !jobID.MatchString(id) {
		return fmt.Errorf("%.120q is not a job's ID", id)
	}
	return nil
}

// Prolog starts a job's site helper, and returns once the prefix is the job's. A scheduler drains
// the node if this fails, so it fails only for its own arguments, or if the machine cannot mount.
func Prolog(j Job) error {
	unix.Umask(0o022)
	hosts, err := j.hosts()
	if err != nil && !j.Slurm || checkID(j.ID) != nil {
		return cmp.Or(checkID(j.ID), err)
	}
	j.Nodes = len(hosts)
	if err := cmp.Or(err, j.complete()); err != nil {
		j.Refusal = err.Error()
	}
	if err := ClearFor(j.ID); err != nil {
		return err
	}
	if j.Slurm && !j.awaitNeighbours() {
		j.giveWay()
		return nil
	}
	if err := startHelper(j); err != nil {
		return errors.Join(fmt.Errorf("start the holder: %w", err), Epilog(j.ID))
	}
	awaitView(deadline{})
	if (j.ChecksScript || j.Input != "" && j.Input != os.DevNull) && len(hosts) > 0 && hosts[0].Name == j.Host {
		j.checkScript()
	}
	return nil
}

// checkScript gives storage only a moment, since every job waits for that. One that is to be refused waits for Slurm too.
func (j *Job) checkScript() {
	err := j.Run(listenerGrace, "", j.AsUser(j.Program, "site", rpc.WorkDirCommand))
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != rpc.RefusedStatus {
		return
	}
	began := time.Now()
	for _, command := range [][]string{j.AsUser(j.Program, "site", rpc.RefuseCommand), rpc.SlurmFail(j.ID, j.Restarts)} {
		for j.Run(listenerGrace, "", command) != nil && time.Since(began) < j.SlurmTime {
			time.Sleep(rpc.Tick)
		}
	}
}

func (j *Job) hosts() ([]hostlist.Host, error) {
	hosts, err := hostlist.Parse(j.Hosts)
	if err != nil {
		return nil, fmt.Errorf("the job's hosts: %w", err)
	}
	if !slices.Contains(hosts, hostlist.Host{Name: j.Host}) {
		return nil, fmt.Errorf("this host, %q, is not among the job's", j.Host)
	}
	return hosts, nil
}

// complete adds what comes from the installation. Even if it fails, the job can be cancelled.
func (j *Job) complete() error {
	config, configErr := ReadConfig(ConfigFile)
	program, programErr := os.Executable()
	secret, secretErr := ReadSecret(SecretFile)
	j.Config, j.Program, j.Key = config, program, keyOf(secret, j.Job)
	j.Began, j.Records = time.Now(), config.Records
	j.Env = append(j.Env, "PATH="+searchPath())
	j.Needs = config.waysTo(append(j.Needs, program, ConfigFile, SecretFile))
	return cmp.Or(configErr, programErr, secretErr)
}

// waysTo returns all the directories and symlinks of storage that a lookup of files passes.
func (c Config) waysTo(files []string) (steps []string) {
	for _, file := range files {
		symlinks.Resolve(file, func(step string) string {
			if c.Serves(step) && !slices.Contains(steps, step) {
				steps = append(steps, step)
			}
			target, _ := os.Readlink(step) // most are none
			return target
		})
	}
	return steps
}

// searchPath is where the scheduler's commands are. Slurm gives a prolog no PATH, so any is the administrator's.
func searchPath() string {
	return strings.TrimPrefix(os.Getenv("PATH")+":/usr/local/bin:/usr/bin:/bin", ":")
}

// ReadSecret returns the content of a file, if it is long enough and only root can get at it.
func ReadSecret(file string) ([]byte, error) {
	var s unix.Stat_t
	if err := unix.Stat(file, &s); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	if s.Uid != 0 || s.Mode&0o077 != 0 || s.Size < sha256.Size {
		return nil, fmt.Errorf("%s must hold at least %d random bytes, belong to root, and have mode 600", file, sha256.Size)
	}
	return os.ReadFile(file)
}

// keyOf gives every node of a job the same key with no message between them.
func keyOf(secret []byte, j rpc.Job) job.Key {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "treecache job key\n%s\n%d\n%d\n", j.ID, j.UID, j.Restarts)
	return job.Key(mac.Sum(nil))
}

func startHelper(j Job) error {
	text, err := json.Marshal(j)
	if err != nil {
		return err
	}
	report, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	defer report.Close()
	c := ownCommand(HoldCommand)
	c.Args = append(c.Args, j.ID) // for ps
	c.Stdin, c.ExtraFiles, c.SysProcAttr = bytes.NewReader(text), []*os.File{theirs}, &syscall.SysProcAttr{Setsid: true}
	c.Env = []string{"GOMAXPROCS=2"}
	if err := errors.Join(c.Start(), theirs.Close()); err != nil {
		return err
	}
	if said, _ := io.ReadAll(report); string(said) != readyWord {
		return errors.New(cmp.Or(string(said), "it died"))
	}
	return nil
}
