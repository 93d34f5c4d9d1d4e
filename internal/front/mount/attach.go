package mount

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// AttachCommand is the subcommand that must call Attach with its argument.
const AttachCommand = "attach-image"

const loopControl = "/dev/loop-control"

// imageOptions refuse user attributes, as FUSE does.
const imageOptions = "nouser_xattr"

// Attach mounts the image that Cover passes to this process on dir. It goes
// through a loop device, since files in an image that is mounted straight from
// a file cannot be opened with O_DIRECT.
func Attach(dir string) error {
	image, err := os.Open("/proc/self/fd/3")
	if err != nil {
		return err
	}
	defer image.Close()
	device, err := loopOver(image)
	for errors.Is(err, unix.EBUSY) { // another node took that one first
		device, err = loopOver(image)
	}
	if err != nil {
		return fmt.Errorf("set up a loop device: %w", err)
	}
	defer device.Close()
	return unix.Mount(device.Name(), dir, "erofs", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, imageOptions)
}

// loopOver returns a loop device that reads image, and goes away with its last user.
func loopOver(image *os.File) (*os.File, error) {
	control, err := os.Open(loopControl)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
	if err != nil {
		return nil, err
	}
	device, err := os.Open(fmt.Sprint("/dev/loop", number))
	if err != nil {
		return nil, err
	}
	// Without direct I/O the page cache would hold everything twice.
	flags := unix.LoopInfo64{Flags: unix.LO_FLAGS_READ_ONLY | unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO}
	if err := unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(image.Fd()), Info: flags}); err != nil {
		_ = device.Close()
		return nil, err
	}
	return device, nil
}
