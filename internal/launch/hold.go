package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/scratch"
)

// log is where a launcher in the background keeps its messages for Release.
func (c Cache) log() string { return filepath.Join(c.home(), "log") }

// Detach runs this program with arguments in the background, passes on its
// messages until it calls Hold, and returns the greeting that it gave there.
func Detach(ctx context.Context, arguments []string) (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	c := background(context.WithoutCancel(ctx), append([]string{program}, arguments...))
	stdout, outErr := c.StdoutPipe()
	stderr, errErr := c.StderrPipe()
	if err := errors.Join(outErr, errErr); err != nil {
		return "", err
	}
	if err := c.Start(); err != nil {
		return "", err
	}
	defer context.AfterFunc(ctx, func() { _ = c.Cancel() })()
	_, _ = io.Copy(os.Stderr, stderr) // the greeting shows how it went
	greeting, err := io.ReadAll(stdout)
	if err != nil || len(greeting) == 0 {
		return "", errors.Join(errors.New("the cache was not started"), err)
	}
	return string(greeting), nil
}

// Hold gives greeting to the process that called Detach, lets go of its streams,
// and returns when ctx ends or no agent is left.
func (f *Fleet) Hold(ctx context.Context, greeting string) error {
	log, err := os.OpenFile(f.log(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if _, err := fmt.Print(greeting); err != nil {
		return err
	}
	for _, stream := range []int{unix.Stdout, unix.Stderr} {
		if err := unix.Dup3(int(log.Fd()), stream, 0); err != nil {
			return err
		}
	}
	select {
	case <-ctx.Done():
	case <-f.ended:
	}
	return nil
}

// Release ends the launcher that holds c, and copies its messages to w.
func (c Cache) Release(w io.Writer) error {
	log, err := os.Open(c.log())
	if errors.Is(err, os.ErrNotExist) {
		return errors.New("this cache belongs to a `treecache run`, which ends it when its command ends")
	} else if err != nil {
		return err
	}
	defer log.Close()
	pid, err := scratch.Owner(c.home())
	if err == nil {
		err = syscall.Kill(pid, syscall.SIGTERM)
	}
	if err != nil {
		return err
	}
	scratch.AwaitRelease(c.home())
	_, err = io.Copy(w, log)
	return err
}
