package launch

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/hostlist"
)

// makeDirectory is a shell command that makes the private directory $1. It fails
// if that exists, so nobody else can have prepared it.
const makeDirectory = `umask 077; mkdir "$1" "$1/bin" || exit`

// receive is a shell command that saves $3 bytes of its input as the program $2, and runs it.
const receive = makeDirectory + `; p=$2; head -c "$3" >"$p" && chmod 700 "$p" && shift 3 && exec "$p" "$@"`

// A shell reaches each host but this one with a command like ssh.
type shell []string

func (s shell) deploy(ctx context.Context, f *Fleet) error {
	if local := slices.DeleteFunc(slices.Clone(f.hosts), func(h string) bool { return !isLocal(h) }); len(local) > 1 {
		return fmt.Errorf("the hosts %s and %s are both this machine; for several nodes here, use `treecache local`", local[0], local[1])
	}
	program, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return err
	}
	for _, host := range f.hosts {
		argv := slices.Concat([]string{"sh", "-c", receive, "sh", f.Dir, f.program(), strconv.Itoa(len(program))},
			f.agent, []string{"--host", host})
		f.spawn(s.command(ctx, host, argv), []string{host}, "", program)
	}
	return nil
}

func (s shell) command(ctx context.Context, host string, argv []string) *exec.Cmd {
	if !isLocal(host) {
		argv = slices.Concat(s, []string{host, Quote(argv...)})
	}
	return background(ctx, argv)
}

func isLocal(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsLoopback()
	}
	name, _ := os.Hostname()
	return host == "localhost" || hostlist.Same(host, name)
}

// Quote returns text that a shell reads as words.
func Quote(words ...string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return strings.Join(quoted, " ")
}
