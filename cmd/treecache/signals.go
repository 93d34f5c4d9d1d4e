package main

import (
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/supervisor/proc"
)

// endingSignals returns those that ask this program to end.
func endingSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		return []os.Signal{syscall.SIGINT, syscall.SIGTERM}
	}
	return []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP}
}

// noteSignals keeps a closed output, or a signal that is meant for ranks, from ending
// the program before it has cleaned up. Once the command's context has ended, the function that it returns
// gives the ending for the signal that ended it.
func noteSignals() func() exitStatus {
	signal.Notify(make(chan os.Signal, 1), append(proc.Crashing, syscall.SIGPIPE)...)
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, endingSignals()...)
	return func() exitStatus {
		signal.Stop(caught) // which waits for a signal that has so far reached only the context
		select {
		case s := <-caught:
			return killedBy(s.(syscall.Signal))
		default: // it came before we listened
			return 1
		}
	}
}

// usersDebugVariable holds "GODEBUG" and, if the user has set that, "=" and its value.
const usersDebugVariable = "TREECACHE_USERS_GODEBUG"

// freeSIGURG starts this program afresh, with a runtime that does not send itself that signal. Those would be
// passed on to the user's command. Call it on the first thread, before catching signals.
func freeSIGURG() error {
	if setting, afresh := os.LookupEnv(usersDebugVariable); afresh {
		_ = os.Unsetenv(usersDebugVariable)
		name, value, isSet := strings.Cut(setting, "=")
		if !isSet {
			return os.Unsetenv(name)
		}
		return os.Setenv(name, value)
	}
	setting := "GODEBUG"
	if value, isSet := os.LookupEnv(setting); isSet {
		setting += "=" + value
	}
	_, _ = os.Setenv(usersDebugVariable, setting), os.Setenv("GODEBUG", "asyncpreemptoff=1") // both are valid
	self, err := os.Executable()
	if err == nil {
		err = syscall.Exec(self, os.Args, os.Environ())
	}
	return fmt.Errorf("start this program again: %w", err)
}
