// Package crashes finds the crashes of treecache's processes, which recovery would hide from a test.
package crashes

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
)

// A Log is a file to which every process of one build adds its crash.
type Log string

// Build builds the packages into dir, so that treecache recovers from no panic, and reports any crash to the log.
func Build(dir string, packages ...string) (Log, error) {
	file, err := os.CreateTemp("/var/tmp", "crashes-of-treecache-") // the tests' machines each have a /tmp of their own
	if err != nil {
		return "", err
	}
	flags := "-ldflags=-X kestrel.example/treecache/internal/sys/crash.log=" + file.Name()
	build := exec.Command("go", append([]string{"build", flags, "-o", dir}, packages...)...)
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	if err := errors.Join(file.Chmod(0o666), file.Close(), build.Run()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return Log(file.Name()), nil
}

// Close removes the log, and returns an error that quotes it if anything has crashed.
func (l Log) Close() error {
	text, err := os.ReadFile(string(l))
	if len(text) > 0 {
		err = fmt.Errorf("a process of treecache has crashed:\n%s", text)
	}
	return errors.Join(err, os.Remove(string(l)))
}

// report matches the first line of a crash or a data race, and the log's line for a panic that was recovered.
var report = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.* panic=).*`)

// In returns an error if the standard error of any build of treecache shows a crash.
func In(output []byte) error {
	if line := report.Find(output); line != nil {
		return fmt.Errorf("a process has crashed: %s", line)
	}
	return nil
}
