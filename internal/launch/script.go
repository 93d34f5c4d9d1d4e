package launch

import (
	"errors"

	"kestrel.example/treecache/internal/launch/cmdline"
)

// IsScript reports whether a cache on a is started for something that starts steps itself. The command is nil
// for `start`, and isShell says that its program is a shell or a shell script. Any other command runs as wrapped ranks.
func IsScript(a Allocation, command []string, isShell bool) bool {
	_, err := cmdline.Parse(command)
	switch {
	case len(command) == 0:
		return true
	case wrapsAll(command):
		return false
	case !errors.Is(err, cmdline.ErrNoLauncher): // a launcher whose ranks cannot be wrapped
		return true
	case !a.Remote() && a.Launcher() == "": // on one machine with no scheduler, all that it starts are its children
		return false
	default:
		return isShell
	}
}
