package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/owned"
)

// These are news of a host's ranks, and no stages.
const (
	// harmed says that a rank has had an error from the cache, or that none may start. The message's detail says why.
	harmed stage = "harmed"
	// A host that is lost while occupied has taken a mount away from under ranks.
	occupied, vacant stage = "occupied", "vacant"
)

// A verdict gathers what must fail a job, whatever its command returns.
type verdict struct {
	mu       sync.Mutex // guards the rest
	first    error
	occupied map[string]bool
}

func (v *verdict) harm() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.first
}

// failures is the file with a line for each error that has been heard of, for the steps on a running cache.
func (c Cache) failures() string { return filepath.Join(c.launcherDir(), "failures") }

// An agent that has lost only its way to the launcher goes on serving its ranks. It then keeps
// its news of them in a directory that outlasts it, until the launcher asks or a later launch sweeps it away.
func newsDir(dir string) string { return dir + "-news" }

// reporter returns the function by which a gives news of its ranks. It is for one caller at a time.
func (a Agent) reporter(output io.Writer) func(stage, string) {
	var firstHarm string // the launcher may have missed it
	// The way to a launcher that is this process's parent ends only with the launcher, and then nobody will ask.
	launcher, _ := scratch.Owner(Cache{Dir: a.Dir}.launcherDir()) // mostly it is on another machine
	mayBeAsked := launcher != os.Getppid()
	return func(s stage, detail string) {
		line := fmt.Sprintln(tagOf(a.Dir).line(message{s, a.Host, detail}))
		if s == harmed {
			firstHarm = cmp.Or(firstHarm, line)
		}
		if _, err := io.WriteString(output, line); err != nil && mayBeAsked {
			// Without the file, the launcher takes the host for lost under its ranks.
			if owned.MakePrivate(newsDir(a.Dir)) == nil {
				_ = os.WriteFile(newsDir(a.Dir)+"/last", []byte(firstHarm+line), 0o600)
			}
		}
	}
}

// askForNews fetches what a host has kept in its newsDir, if anything.
func (f *Fleet) askForNews(host string) {
	ctx, cancel := context.WithTimeout(context.Background(), stopTime)
	defer cancel()
	news, _ := f.allocation.executor.command(ctx, host, []string{"/bin/sh", "-c", isOwn("$0") + ` && /bin/cat "$0/last" && /bin/rm -r "$0"`, newsDir(f.Dir)}).Output()
	for line := range strings.Lines(string(news)) {
		if m, ok := tagOf(f.Dir).parse(strings.TrimSpace(line)); ok {
			f.judge(m)
		}
	}
}

// judge notes m if it is news of ranks, and reports whether it is.
func (f *Fleet) judge(m message) bool {
	v := &f.verdict
	v.mu.Lock()
	defer v.mu.Unlock()
	switch m.stage {
	case harmed:
		v.first = cmp.Or(v.first, fmt.Errorf("%s: %s", m.host, m.detail))
		if file, err := os.OpenFile(f.failures(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil { // or else only Stop tells
			fmt.Fprintf(file, "%s: %s\n", m.host, m.detail)
			_ = file.Close()
		}
	case occupied:
		if v.occupied == nil {
			v.occupied = map[string]bool{}
		}
		v.occupied[m.host] = true
	case vacant:
		delete(v.occupied, m.host)
	default:
		return false
	}
	return true
}

// failure returns why the job has failed, if it has. It is for when all agents have ended.
func (f *Fleet) failure() error {
	const mostAsked = 64
	v := &f.verdict
	if len(v.occupied) <= mostAsked {
		var asking sync.WaitGroup
		for _, host := range slices.Collect(maps.Keys(v.occupied)) {
			asking.Go(func() { f.askForNews(host) })
		}
		asking.Wait()
	}
	if v.first != nil || len(v.occupied) == 0 {
		return v.first
	}
	return fmt.Errorf("the job has failed, and its results may be wrong: %s was lost while ranks were using %q there",
		slices.Min(slices.Collect(maps.Keys(v.occupied))), f.Prefix)
}

// WatchFailures returns a function that gives the first error that ranks have had since this call.
func (c Cache) WatchFailures() func() error {
	before, _ := os.ReadFile(c.failures()) // mostly there is none
	return func() error {
		now, _ := os.ReadFile(c.failures())
		if line, _, _ := strings.Cut(strings.TrimPrefix(string(now), string(before)), "\n"); line != "" {
			return errors.New(line)
		}
		return nil
	}
}
