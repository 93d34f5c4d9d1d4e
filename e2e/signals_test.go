package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// lastSignal ends tellSignals. Linux delivers it after any others that are pending.
const lastSignal = syscall.Signal(64)

// tellSignals is a Python program that prints the number of each signal that it gets.
const tellSignals = `import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
if sys.argv[1:]: os.setpgid(0, 0)
print("ready", flush=True)
while (s := signal.sigwait(signal.valid_signals())) != 64: print(f"<{int(s)}>", flush=True)`

// startLeader starts `treecache run` as the leader of a process group, and with no signal ignored but those that env is told.
func startLeader(t *testing.T, envOptions []string, command ...string) *process {
	args := append([]string{"env", "--default-signal"}, envOptions...)
	args = append(args, treecachePath, "run", "-q", "--tmp-dir", t.TempDir(), "--")
	return startProgram(t, "setsid", append(args, command...)...)
}

func TestTheCommandGetsEachSignalOnce(t *testing.T) {
	t.Parallel()
	toGroup := func(pid int, s syscall.Signal) error { return syscall.Kill(-pid, s) }
	usual := []syscall.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGUSR1, unix.SIGALRM, unix.SIGTERM, unix.SIGURG, unix.SIGXCPU, 35}
	for name, c := range map[string]struct {
		send    func(pid int, s syscall.Signal) error
		signals []syscall.Signal
		args    []string
	}{
		"sent to run alone":           {syscall.Kill, usual, nil},
		"sent to the group":           {toGroup, append([]syscall.Signal{34, unix.SIGTERM}, usual...), nil},
		"the command left that group": {toGroup, []syscall.Signal{unix.SIGINT, unix.SIGTERM}, []string{"leave"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startLeader(t, nil, append([]string{systemPython, "-c", tellSignals}, c.args...)...)
			want := "ready\n"
			p.awaitOutput(t, want, 1)
			for _, s := range c.signals {
				require.NoError(t, c.send(p.cmd.Process.Pid, s))
				line := fmt.Sprintf("<%d>\n", s)
				want += line
				p.awaitOutput(t, line, strings.Count(want, line))
			}
			require.NoError(t, p.cmd.Process.Signal(lastSignal))
			assert.Equal(t, want, p.wait(t).ok(t))
		})
	}
}

func TestRunEndsAsItsCommandDid(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{
		"exit 130":      "exit status 130",
		"kill -INT $$":  "signal: interrupt",
		"kill -SEGV $$": "signal: segmentation fault",
		"kill -KILL $$": "signal: killed",
		"kill -USR1 $$": "signal: user defined signal 1",
	} {
		p := startLeader(t, nil, "sh", "-c", "ulimit -c 0; "+script)
		assert.Empty(t, p.wait(t).stderr)
		assert.Equal(t, want, p.cmd.ProcessState.String())
	}
}

func TestRunEndsOfASignalThatComesDuringTheStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, `echo silent >hosts; printf '#!/bin/sh\ntouch %s/asked; exec cat >/dev/null' $PWD >shell; chmod +x shell`)
	p := startProgram(t, "env", "--default-signal", treecachePath, "run", "--tmp-dir", dir, "--hosts", dir+"/hosts", "--remote-shell", dir+"/shell", "--", "echo", "ran")
	shell(t, dir, "until [ -e asked ]; do sleep 0.05; done")
	require.NoError(t, p.cmd.Process.Signal(os.Interrupt))
	assert.Empty(t, p.wait(t).stdout)
	assert.Equal(t, "signal: interrupt", p.cmd.ProcessState.String())
}

func TestTheCommandIgnoresWhatRunWasStartedToIgnore(t *testing.T) {
	t.Parallel()
	for _, options := range [][]string{nil, {"--ignore-signal=HUP"}, {"--ignore-signal=HUP,INT,TSTP,RTMIN"}} {
		show := []string{"grep", "-E", "^Sig(Ign|Blk)", "/proc/self/status"}
		want := startProgram(t, "env", append(append([]string{"--default-signal"}, options...), show...)...).wait(t).ok(t)
		assert.Equal(t, want, startLeader(t, options, show...).wait(t).ok(t), options)
	}
}

func TestAJobUnderNohupOutlivesAHangUp(t *testing.T) {
	t.Parallel()
	p := startLeader(t, []string{"--ignore-signal=HUP"}, "sh", "-c", `trap 'cat $0; exit' USR1; echo ready; while :; do sleep 0.05; done`, "{treecache}/etc/passwd")
	p.awaitOutput(t, "ready\n", 1)
	require.NoError(t, syscall.Kill(-p.cmd.Process.Pid, syscall.SIGHUP))
	require.NoError(t, p.cmd.Process.Signal(syscall.SIGUSR1))
	assert.Contains(t, p.wait(t).ok(t), "root:")
}
