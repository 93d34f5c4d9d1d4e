package site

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
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
)

// A Job is what a scheduler tells the prolog of a job that has its nodes to itself.
type Job struct {
	door.Job
	// Namespace is the file of the job's own mount namespace, if it has one.
	Namespace string
	// Slurm says that the holder must find the job's namespace and place, which do not exist yet.
	Slurm bool
	// Program is the path of this one.
	Program string
	// Needs are files that root must be able to read during the job, so that no cover may hide them.
	Needs  []string
	Config Config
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

// Prolog starts a job's holder, and returns once the prefix is the job's.
func Prolog(j Job) error {
	unix.Umask(0o022)
	if err := j.complete(); err != nil {
		return err
	}
	if err := ClearFor(j.ID); err != nil {
		return err
	}
	if err := startHolder(j); err != nil {
		return errors.Join(fmt.Errorf("start the holder: %w", err), Epilog(j.ID))
	}
	awaitView()
	return nil
}

// complete adds what comes from the installation.
func (j *Job) complete() error {
	hosts, err := hostlist.Parse(j.Hosts)
	if err != nil {
		return fmt.Errorf("the job's hosts: %w", err)
	}
	if !slices.Contains(hosts, hostlist.Host{Name: j.Host}) {
		return fmt.Errorf("this host, %q, is not among the job's", j.Host)
	}
	if j.Config, err = ReadConfig(ConfigFile); err != nil {
		return err
	}
	if j.Program, err = os.Executable(); err != nil {
		return err
	}
	secret, err := ReadSecret(SecretFile)
	j.Key, j.Nodes, j.Needs = keyOf(secret, j.Job), len(hosts), append(j.Needs, j.Program)
	j.Began, j.Records = time.Now(), j.Config.Records
	j.Env = append(j.Env, "PATH="+searchPath())
	return cmp.Or(checkID(j.ID), err)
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
func keyOf(secret []byte, j door.Job) job.Key {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "treecache job key\n%s\n%d\n%d\n", j.ID, j.UID, j.Restarts)
	return job.Key(mac.Sum(nil))
}

func startHolder(j Job) error {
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
