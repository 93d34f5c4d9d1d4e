package rig

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// DriveCommand is the subcommand that must call ServeDrive.
const DriveCommand = "drive"

// A drive is a block device that can stall: a loop device on a file that another
// process serves through FUSE. That process ends each stall by itself, so nothing
// waits for ever on the device when the sandbox is killed.
type drive struct {
	device string
	orders io.Writer
	news   *bufio.Reader
}

// newDrive makes a drive that keeps its blocks in a new file.
func newDrive(file string, size int64) (*drive, error) {
	if err := errors.Join(os.WriteFile(file, nil, 0o600), os.Truncate(file, size)); err != nil {
		return nil, err
	}
	server := exec.Command(self, DriveCommand, file)
	// Were it the last to hold a mount of its own drive, it could not end.
	server.SysProcAttr, server.Stderr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}, os.Stderr
	orders, ordersErr := server.StdinPipe()
	news, newsErr := server.StdoutPipe()
	if err := errors.Join(ordersErr, newsErr, server.Start()); err != nil {
		return nil, err
	}
	d := &drive{orders: orders, news: bufio.NewReader(news)}
	if err := d.stall(0); err != nil {
		return nil, err
	}
	return d, d.attach(fmt.Sprintf("/proc/%d/root%s.served/blocks", server.Process.Pid, file))
}

// attach finds a loop device for file. It is let go with the sandbox.
func (d *drive) attach(file string) error {
	control, controlErr := os.Open("/dev/loop-control")
	blocks, blocksErr := os.OpenFile(file, os.O_RDWR, 0)
	if err := errors.Join(controlErr, blocksErr); err != nil {
		return err
	}
	defer control.Close()
	defer blocks.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return fmt.Errorf("find a loop device: %w", err)
		}
		d.device = fmt.Sprint("/dev/loop", number)
		loop, err := unix.Open(d.device, unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open %s: %w", d.device, err)
		}
		err = unix.IoctlLoopConfigure(loop, &unix.LoopConfig{Fd: uint32(blocks.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if !errors.Is(err, unix.EBUSY) { // or else another sandbox was quicker
			return err
		}
		unix.Close(loop)
	}
}

// stall has the drive finish no request for the time given, and returns once that has begun.
func (d *drive) stall(hold time.Duration) error {
	fmt.Fprintln(d.orders, int64(hold))
	if _, err := d.news.ReadString('\n'); err != nil {
		return fmt.Errorf("the server of a drive has ended: %w", err)
	}
	return nil
}

// jam fills the queue of a stalled drive, so that even to submit a request is to wait.
func (d *drive) jam() {
	const requests = 160 // a loop device's queue holds 128
	for i := range int64(requests) {
		go func() {
			device, err := os.OpenFile(d.device, os.O_RDONLY|unix.O_DIRECT, 0)
			page, pageErr := unix.Mmap(-1, 0, 4096, unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
			if err == nil && pageErr == nil {
				_, _ = device.ReadAt(page, i<<17) // far enough apart not to merge
				_ = errors.Join(device.Close(), unix.Munmap(page))
			}
		}()
	}
}

// blocks is the file behind a drive.
type blocks struct {
	fs.Inode
	file *os.File
	// running is locked during a stall.
	running sync.RWMutex
}

func (b *blocks) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	var st syscall.Stat_t
	err := syscall.Fstat(int(b.file.Fd()), &st)
	out.FromStat(&st)
	return fs.ToErrno(err)
}

func (*blocks) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (b *blocks) Read(_ context.Context, _ fs.FileHandle, buf []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	b.running.RLock()
	defer b.running.RUnlock()
	n, err := b.file.ReadAt(buf, off)
	return fuse.ReadResultData(buf[:n]), fs.ToErrno(err)
}

func (b *blocks) Write(_ context.Context, _ fs.FileHandle, data []byte, off int64) (uint32, syscall.Errno) {
	b.running.RLock()
	defer b.running.RUnlock()
	n, err := b.file.WriteAt(data, off)
	return uint32(n), fs.ToErrno(err)
}

func (*blocks) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// ServeDrive serves file as FILE.served/blocks. Each line of input stalls it for
// so many nanoseconds, and is answered with a line.
func ServeDrive(file string) (err error) {
	b, root := &blocks{}, &fs.Inode{}
	if b.file, err = os.OpenFile(file, os.O_RDWR, 0); err != nil {
		return err
	}
	if err := os.Mkdir(file+".served", 0o700); err != nil {
		return err
	}
	_, err = fs.Mount(file+".served", root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20},
		OnAdd: func(ctx context.Context) {
			root.AddChild("blocks", root.NewPersistentInode(ctx, b, fs.StableAttr{}), false)
		},
	})
	for orders := bufio.NewReader(os.Stdin); err == nil; {
		var hold time.Duration
		if _, err = fmt.Fscanln(orders, &hold); err == nil {
			b.running.Lock()
			fmt.Println("stalled")
			time.Sleep(hold)
			b.running.Unlock()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
