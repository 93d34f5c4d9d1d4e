package mount

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/erofs"
	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
)

// Cover lays an EROFS image over the saved snapshot at path, in the mount of root
// that o describes. The kernel then answers lookups there by itself, and asks only
// for content. That takes root, EROFS and loop devices. If it fails, FUSE goes on
// giving the same answers.
func Cover(ctx context.Context, root view.Node, path string, o Options) error {
	if err := unix.Access(loopControl, unix.W_OK); err != nil {
		return fmt.Errorf("use %s: %w", loopControl, err)
	}
	tree, err := view.Resolve(ctx, root, path)
	if err != nil {
		return err
	}
	above, err := view.Resolve(ctx, root, path+"/..")
	if err != nil {
		return err
	}
	image, err := erofs.New(ctx, tree, above.Entry(), o.target)
	if err != nil {
		return err
	}
	file, err := serveFile(imageFile{Image: image}, path, o)
	if err != nil {
		return fmt.Errorf("serve the image: %w", err)
	}
	defer file.Close()
	// Mounting reads the image, which this process must not do: see Serve.
	cmd := exec.CommandContext(ctx, "/proc/self/exe", AttachCommand, o.Dir+path)
	cmd.ExtraFiles = []*os.File{file}
	return run(cmd)
}

// serveFile serves one file as a mount that is attached nowhere, and so goes
// away with its last user. Its failures are reported under path.
func serveFile(file view.Node, path string, o Options) (*os.File, error) {
	fd, err := openDevice()
	if err != nil {
		return nil, err
	}
	handle, err := mountNowhere(map[string]string{
		"fd": strconv.Itoa(fd), "rootmode": fmt.Sprintf("%o", unix.S_IFREG), "user_id": "0", "group_id": strconv.Itoa(os.Getegid()),
	})
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	serve(fd, file, path, o)
	// NewFile asks the file system nothing, as the handle is O_PATH.
	return os.NewFile(uintptr(handle), path), nil
}

func mountNowhere(options map[string]string) (int, error) {
	config, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(config)
	for key, value := range options {
		if err := unix.FsconfigSetString(config, key, value); err != nil {
			return 0, err
		}
	}
	// Checking permissions makes the kernel learn the file's size before it is read.
	for _, flag := range []string{"ro", "default_permissions"} {
		if err := unix.FsconfigSetFlag(config, flag); err != nil {
			return 0, err
		}
	}
	if err := unix.FsconfigCreate(config); err != nil {
		return 0, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
}

// An imageFile is an image as a regular file.
type imageFile struct{ *erofs.Image }

func (f imageFile) Entry() item.Entry {
	return item.Entry{Mode: unix.S_IFREG | 0o400, Nlink: 1, Size: f.Size()}
}

func (imageFile) Lookup(context.Context, string) (view.Node, error) { return nil, unix.ENOTDIR }
func (imageFile) List(context.Context) (item.Listing, error)        { return nil, unix.ENOTDIR }
func (imageFile) Prefetch(_, _ int64)                               {}
