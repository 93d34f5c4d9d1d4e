package rig

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// spareDisk is a disk's room beside each cache.
const spareDisk = 32 << 20

func (m *Machine) makeDisk() error {
	if err := os.MkdirAll(m.path("disk"), 0o755); err != nil {
		return err
	}
	return unix.Mount("disk", m.path("disk"), "tmpfs", 0, fmt.Sprint("mode=755,size=", int64(len(m.Nodes))*(m.rig.CacheSize+spareDisk)))
}

// An Image is the regular files of a machine's state directory, by relative path.
type Image map[string][]byte

// Image copies the disk of a machine that is down.
func (m *Machine) Image() (Image, error) {
	image, state := Image{}, os.DirFS(m.state())
	return image, fs.WalkDir(state, ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			image[name], err = fs.ReadFile(state, name)
		}
		return err
	})
}

// Restore makes image all that is on the disk of a machine that is down.
func (m *Machine) Restore(image Image) error {
	err := os.RemoveAll(m.state())
	for name, data := range image {
		name = filepath.Join(m.state(), name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, data, 0o600))
	}
	return err
}

// Damaged returns a copy with bits flipped and pages zeroed or misplaced all over
// each file. Some files are cut short too.
func (image Image) Damaged(seed uint64) Image {
	const page = 4096
	damaged := Image{}
	for name, data := range image {
		data = append([]byte(nil), data...)
		rng := rand.New(rand.NewPCG(seed, uint64(len(data))))
		for range min(len(data), 1+len(data)/(16*page)) {
			at := rng.IntN(len(data))
			whole := data[at/page*page : min(len(data), at/page*page+page)]
			switch rng.IntN(4) {
			case 0:
				clear(whole)
			case 1:
				copy(whole, data[rng.IntN(len(data))/page*page:])
			default:
				data[at] ^= 1 << rng.IntN(8)
			}
		}
		if rng.IntN(4) == 0 {
			data = data[:rng.IntN(len(data)+1)]
		}
		damaged[name] = data
	}
	return damaged
}

// Fill takes all the free space on m's disk.
func (m *Machine) Fill() (Undo, error) {
	f, err := os.CreateTemp(m.path("disk"), "filler")
	if err != nil {
		return nil, err
	}
	defer f.Close()
	zeros, err := os.Open("/dev/zero")
	if err != nil {
		return nil, err
	}
	defer zeros.Close()
	if _, err := io.Copy(f, zeros); !errors.Is(err, unix.ENOSPC) {
		return nil, fmt.Errorf("fill the disk of machine %d: %w", m.Number, err)
	}
	return func() error { return os.Remove(f.Name()) }, nil
}

// FailWrites makes the writes of m's cache processes fail, but for the start of
// each file, which leaves them their logs.
func (m *Machine) FailWrites() Undo {
	const spared = 256 << 10
	pids := m.children(CacheProcess)
	limit := func(size uint64) {
		for _, pid := range pids {
			_ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil) // it may just have ended
		}
	}
	limit(spared)
	return func() error { limit(unix.RLIM_INFINITY); return nil }
}
