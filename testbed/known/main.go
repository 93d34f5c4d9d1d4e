// Command known runs the scripts of the bugs that are still open, and prints whether each bug shows.
// Root runs it from the top of the checkout:
//
//	go run ./testbed/known [NAME...]
//
// testdata/open lists the scripts, with any arguments. One exits 1 if its bug shows, and 0 if it does not.
// Some bugs show only now and then, or only on some machines, so no verdict fails this command.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// limit only guards against hangs. The slowest scripts take two minutes, and give up after seven.
const limit = 8 * time.Minute

// rigs gives, by a script's ending, the program that runs it. Others run by themselves.
var rigs = map[string]string{".py": "rig/machines", ".job": "rig/slurm-job", ".centre": "rig/centre"}

type bug struct {
	name string
	argv []string
}

func main() {
	log.SetFlags(0)
	if err := run(os.Args[1:]); err != nil {
		log.Fatal("known: ", err)
	}
}

func run(names []string) error {
	bugs, err := openBugs("testbed/known/testdata")
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			return fmt.Errorf("%q is not an open bug", name)
		}
	}
	programs, err := os.MkdirTemp("", "treecache-known-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	build := exec.Command("go", "build", "-o", programs, "./cmd/treecache", "./testbed/cmd/standin")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	if err := errors.Join(os.Chmod(programs, 0o755), build.Run()); err != nil { // other users run them
		return err
	}
	var all errgroup.Group
	all.SetLimit(1 + runtime.NumCPU()/2)
	for _, b := range bugs {
		if len(names) == 0 || slices.Contains(names, b.name) {
			all.Go(func() error { return b.play(programs) })
		}
	}
	return all.Wait()
}

// openBugs reads the list in dir.
func openBugs(dir string) (bugs []bug, err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	list, err := os.ReadFile(filepath.Join(dir, "open"))
	for line := range strings.Lines(string(list)) {
		words := strings.Fields(line)
		argv, _ := filepath.Glob(filepath.Join(dir, words[0]+".*")) // a bad pattern matches nothing
		if len(argv) != 1 {
			return nil, fmt.Errorf("%s has %d scripts", words[0], len(argv))
		}
		if rig, ok := rigs[filepath.Ext(argv[0])]; ok {
			argv = slices.Insert(argv, 0, filepath.Join(dir, rig))
		}
		bugs = append(bugs, bug{words[0], append(argv, words[1:]...)})
	}
	return bugs, err
}

// play runs b's script on the programs in that directory, and prints its verdict, time and last line.
func (b bug) play(programs string) error {
	output, err := os.CreateTemp(programs, "log") // a pipe would be held open by what the script leaves running
	if err != nil {
		return err
	}
	defer output.Close()
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, b.argv[0], b.argv[1:]...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "BIN="+programs, "TREECACHE="+programs+"/treecache")
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	verdict, began := "did not show", time.Now()
	if err := cmd.Run(); cmd.ProcessState.ExitCode() == 1 {
		verdict = "shows"
	} else if err != nil {
		verdict = "NO VERDICT"
	}
	printed, err := os.ReadFile(output.Name())
	text := strings.TrimSpace(string(printed))
	fmt.Printf("%-12s %3.0f s  %s: %s\n", verdict, time.Since(began).Seconds(), b.name, text[strings.LastIndexByte(text, '\n')+1:])
	return err
}
