package submit

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

var (
	// definedOption is a line of sbatch --verbose.
	definedOption = regexp.MustCompile(`(?m)^sbatch: ([\w-]+) *: (.*)$`)
	// quietOption is one with which sbatch refuses --verbose.
	quietOption    = regexp.MustCompile(`^(--qui(et?)?|-Q)$`)
	quietDirective = regexp.MustCompile(`(?m)^(#SBATCH.*?)[ \t](--qui(?:et?)?|-Q)([ \t]|$)`)
	// descriptorPath is how a shell passes <(...).
	descriptorPath = regexp.MustCompile(`^/(?:dev|proc/self)/fd/(\d+)$`)
)

// A trial has sbatch say which options a command and its script give, and submits nothing.
type trial struct {
	// script is what sbatch gets as input, and scriptAt the word that it replaces, or 0.
	script   []byte
	scriptAt int
}

func (t trial) run(ctx context.Context, command []string) []byte {
	command = slices.Clone(command)
	if t.scriptAt > 0 {
		command[t.scriptAt] = "/dev/stdin"
	}
	c := withOptions(ctx, slices.DeleteFunc(command, quietOption.MatchString), 1, "--test-only", "--verbose")
	c.Stdin = bytes.NewReader(quietDirective.ReplaceAll(t.script, []byte("$1$3")))
	out, _ := c.CombinedOutput() // it may fail for a job that could wait in the queue
	return out
}

func isQuiet(out []byte) bool { return bytes.Contains(out, []byte("--quiet (-Q)")) }

// firstTrial returns a trial that suits command, what that has printed, and the input for the submission itself.
func firstTrial(ctx context.Context, command []string) (t trial, out []byte, input io.Reader) {
	out, input = t.run(ctx, command), os.Stdin
	if bytes.Contains(out, []byte("Batch script is empty")) { // so it is to come from the input
		t.script, _ = io.ReadAll(input)
		return t, t.run(ctx, command), bytes.NewReader(t.script)
	}
	for i := 1; i < len(command) && isQuiet(out); i++ { // only sbatch can tell which word is the script
		if script := readScript(command[i]); quietDirective.Match(script) {
			t = trial{script, i}
			out = t.run(ctx, command)
		}
	}
	return t, out, input
}

// readScript returns nil unless path is a file that Slurm could take for a script.
func readScript(path string) []byte {
	const largest = 512 << 20
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > largest {
		return nil
	}
	script, _ := os.ReadFile(path) // sbatch says so if it cannot read it
	return script
}

func optionsIn(out []byte) map[string]string {
	options := map[string]string{}
	for _, match := range definedOption.FindAllStringSubmatch(string(out), -1) {
		options[match[1]] = match[2]
	}
	return options
}

// keepPipes replaces each pipe that command names by its descriptor with a file in memory, since the first trial would drain it.
func keepPipes(command []string) error {
	for _, word := range command {
		match := descriptorPath.FindStringSubmatch(word)
		if match == nil {
			continue
		}
		fd, _ := strconv.Atoi(match[1]) // the stat fails for any other
		if info, err := os.Stat(word); err != nil || fd <= 2 || info.Mode().Type() != fs.ModeNamedPipe {
			continue
		}
		if err := keepPipe(word, fd); err != nil {
			return fmt.Errorf("read %q: %w", word, err)
		}
	}
	return nil
}

func keepPipe(path string, fd int) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	made, err := unix.MemfdCreate("script", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	kept := os.NewFile(uintptr(made), path)
	defer kept.Close()
	if _, err := kept.WriteAt(text, 0); err != nil {
		return err
	}
	return unix.Dup3(made, fd, 0)
}
