package rpc

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A MountProcess is a FUSE connection that is, or was, mounted on the prefix.
type MountProcess struct {
	// FUSE is the connection, in blocking mode. The kernel's INIT is its first request.
	FUSE *os.File
	// Pulse is a small file that Beat changes.
	Pulse *os.File
	// Waiting and Abort are the connection's files in the kernel's fusectl.
	Waiting, Abort *os.File
}

const mountProcessFiles = 4

// Files are what a message carries of f.
func (f *MountProcess) Files() []*os.File { return []*os.File{f.FUSE, f.Pulse, f.Waiting, f.Abort} }

func mountProcessOf(files []*os.File) *MountProcess {
	return &MountProcess{files[0], files[1], files[2], files[3]}
}

// BeatInterval is how often a mount process calls Beat.
const BeatInterval = time.Second

// Beat says that the mount process answers calls. The job ends if calls wait for Patience with no beat.
func (f *MountProcess) Beat() {
	_, _ = f.Pulse.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(time.Now().UnixNano())), 0) // its page is there already
}

// Gone reports whether the connection has been aborted, or has lost its last mount.
func (f *MountProcess) Gone() bool {
	events := []unix.PollFd{{Fd: int32(f.FUSE.Fd())}}
	n, _ := unix.Poll(events, 0)
	return n > 0
}
