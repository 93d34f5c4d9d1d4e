package standin

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// allows says whether who has the R_OK and X_OK bits in want. The kernel does not
// pass on supplementary groups, so they count for nothing.
func allows(a fuse.Attr, who fuse.Owner, want uint32) bool {
	bits := a.Mode
	switch {
	case who.Uid == 0:
		return want&unix.X_OK == 0 || a.IsDir() || a.Mode&0o111 != 0
	case who.Uid == a.Uid:
		bits >>= 6
	case who.Gid == a.Gid:
		bits >>= 3
	}
	return want&^bits&(unix.R_OK|unix.X_OK) == 0
}

// cancelIfKilled makes a wait act as on NFS: it ignores signals, but does not keep
// a killed process alive. The kernel reports only the first signal, so after that
// the thread has to be watched.
func cancelIfKilled(ctx context.Context, interrupt <-chan struct{}, thread uint32, cancel func()) {
	select {
	case <-ctx.Done():
		return
	case <-interrupt:
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(20 * time.Millisecond):
			if killed(thread) {
				cancel()
			}
		}
	}
}

func killed(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	_, rest, _ := strings.Cut(string(status), "SigPnd:")
	var pending uint64
	_, _ = fmt.Sscanf(rest, "%x", &pending) // stays 0 for a thread that cannot be seen
	return pending&(1<<(unix.SIGKILL-1)) != 0
}
