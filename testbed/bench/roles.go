package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
)

// The benchmark starts copies of its own program for these roles. Each takes one
// argument, which is its task as JSON.
var roles = map[string]func(task string) error{
	"rank":      role(rankTask.run),
	"stager":    role(stageTask.run),
	"ring":      role(ringTask.run),
	"squashfs":  role(squashTask.run),
	"storage":   role(storageTask.run),
	"neighbour": role(keepBusy),
	"mount":     role(mountTask.run),
}

const rolePrefix = "as-"

// PlayRole must be called first in main. If the benchmark started this process for
// one of its roles, PlayRole does that work and exits.
func PlayRole() {
	if len(os.Args) < 3 {
		return
	}
	name, ok := strings.CutPrefix(os.Args[1], rolePrefix)
	if !ok || roles[name] == nil {
		return
	}
	if err := roles[name](os.Args[2]); err != nil {
		fmt.Fprintf(os.Stderr, "tcbench %s: %v\n", name, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func role[Task any](run func(Task) error) func(string) error {
	return func(text string) error {
		var task Task
		if err := json.Unmarshal([]byte(text), &task); err != nil {
			return err
		}
		return run(task)
	}
}

func roleCommand(name string, task any) []string {
	return []string{self(), rolePrefix + name, encode(task)}
}

// encode returns as JSON a value that has only plain fields.
func encode(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return string(text)
}

// announce prints a line for the parent, and waits until it says to stop.
func announce(line any) {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	fmt.Println(line)
	<-stop
}
