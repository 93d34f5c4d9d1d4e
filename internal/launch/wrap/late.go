package wrap

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A late host may not have this program yet, and on a lost one anybody could have put another in its place.
// So in a job with such hosts, a shell goes before each rank's `treecache exec`, to wait and to check.

// EnvironFlag is the flag of `treecache exec` whose value must be passed to TakeEnviron.
const EnvironFlag = "environ-of"

// awaitReady is that shell's script. It waits for the file $0, for less than a read's deadline, and runs the program $2 with
// the remaining arguments. A shell drops and rewrites variables, so it leaves a stopped copy of itself that shows what it was given.
var awaitReady = `give_up() { echo "treecache: the cache $1 on $(command -p uname -n)" >&2; exit 125; }; unset LD_LIBRARY_PATH LD_PRELOAD; i=0; ` +
	`until [ -e "$0" ]; do [ $((i+=1)) -le 25 ] || give_up "did not start"; command -p sleep 1; done; ` +
	IsOwn("${0%/*}") + ` && [ -O "$0" ] || give_up "has a directory of another user in its place"; ` +
	`{ read -r self _ </proc/self/stat; while kill -STOP "$self"; do :; done; } & ` +
	`program=$2; shift 2; exec "$program" exec --` + EnvironFlag + ` $! "$@"`

// lateExec returns the words that stand for `treecache exec`.
//
// Most launchers pass words on as they are. The shell's $1 is then "eval", which runs the quoted script. Others, such
// as ssh, join them for a shell that has no $1. That takes one layer of quotes off, and the script again arrives as one word.
func (c Cache) lateExec() []string {
	const mostShells = 3
	script := `eval "$(printf "` + placeholders.ReplaceAllStringFunc(awaitReady, func(s string) string { return fmt.Sprintf(`\%03o`, s[0]) }) + `")"`
	for range mostShells {
		script = "$1 " + shellescape.Quote(script)
	}
	return append(hosts.SystemShell(), "-c", script, filepath.Join(c.Dir, ReadyFile), "eval", c.Program())
}

// placeholders matches what the script carries as octal escapes, since a launcher such as `xargs -I%` would write over it.
var placeholders = regexp.MustCompile(`[^a-z0-9 ]`)

// heldPWD stands for PWD on the way to ranks that work elsewhere, where each one's shell would look for it on storage.
const heldPWD = "TREECACHE_PWD"

func holdBackPWD() {
	if dir, ok := os.LookupEnv("PWD"); ok {
		_, _ = os.Setenv(heldPWD, dir), os.Unsetenv("PWD") // both are valid
	}
}

// TakeEnviron gives this process the environment that its child, the shell's stopped copy, began with. It ends that child.
func TakeEnviron(child int) error {
	environ, err := os.ReadFile(procfs.Path(child, "environ"))
	if _, notOurs := syscall.Wait4(child, nil, syscall.WNOHANG, nil); notOurs != nil {
		return fmt.Errorf("--%s: %w", EnvironFlag, notOurs)
	}
	err = errors.Join(err, syscall.Kill(child, syscall.SIGKILL))
	_, _ = syscall.Wait4(child, nil, 0, nil) // the rank must have no child that it did not start
	if err != nil {
		return fmt.Errorf("read the rank's environment: %w", err)
	}
	settings := strings.Split(string(environ), "\x00")
	if dir := job.Getenv(settings, heldPWD); dir != "" {
		settings = slices.Insert(settings, 0, "PWD="+dir) // unless the launcher has set another
	}
	os.Clearenv()
	for _, setting := range settings {
		if name, value, ok := strings.Cut(setting, "="); ok && name != heldPWD {
			_ = os.Setenv(name, value) // it fails only for one with no name
		}
	}
	return nil
}

// IsOwn returns a shell's test that path is the user's, and no symlink. It has no "!", which tcsh would expand.
func IsOwn(path string) string {
	return `[ -O "` + path + `" ] && if [ -L "` + path + `" ]; then false; fi`
}
