// Package stage is the rival that copies everything first: an archive is read once
// from storage, broadcast, and unpacked on each node as it arrives.
//
// An archive is a series of parts, each a tar compressed with zstd and preceded by
// its length, so that all cores can unpack at once. The first part holds the
// directories. A large file is cut into pieces that say where they belong.
package stage

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const (
	partSize = 4 << 20
	// offsetRecord is the tar record that holds a piece's offset in its file.
	offsetRecord = "STAGE.offset"
)

// A piece is a directory, a link, or a range of a file.
type piece struct {
	tar.Header
	offset int64
}

// Pack writes an archive of dir to w.
func Pack(w io.Writer, dir string) error {
	parts, err := divide(dir)
	if err != nil {
		return err
	}
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		return err
	}
	var writing sync.Mutex // guards w
	pack := func(part []piece) error {
		plain, err := tarOf(dir, part)
		if err != nil {
			return err
		}
		packed := encoder.EncodeAll(plain, make([]byte, 4))
		binary.LittleEndian.PutUint32(packed, uint32(len(packed)-4))
		writing.Lock()
		defer writing.Unlock()
		_, err = w.Write(packed)
		return err
	}
	if err := pack(parts[0]); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, part := range parts[1:] {
		group.Go(func() error { return pack(part) })
	}
	return group.Wait()
}

// divide shares out what is below dir into parts.
func divide(dir string) ([][]piece, error) {
	parts, room := [][]piece{nil}, int64(0)
	add := func(p piece) {
		if room <= 0 {
			parts, room = append(parts, nil), partSize
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], p)
		room -= p.Size + 4<<10 // making a file takes time too
	}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		header, err := headerOf(dir, name, entry)
		if err != nil {
			return err
		}
		if entry.IsDir() {
			parts[0] = append(parts[0], piece{Header: *header})
			return nil
		}
		for offset := int64(0); offset == 0 || offset < header.Size; offset += partSize {
			p := piece{*header, offset}
			p.Size = min(partSize, header.Size-offset)
			add(p)
		}
		return nil
	})
	return parts, err
}

func headerOf(dir, name string, entry fs.DirEntry) (*tar.Header, error) {
	info, err := entry.Info()
	if err != nil {
		return nil, err
	}
	var target string
	if entry.Type() == fs.ModeSymlink {
		if target, err = os.Readlink(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	header, err := tar.FileInfoHeader(info, target)
	if err != nil {
		return nil, err
	}
	header.Name, header.Format = name, tar.FormatPAX
	return header, nil
}

func tarOf(dir string, part []piece) ([]byte, error) {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, p := range part {
		p.PAXRecords = map[string]string{offsetRecord: strconv.FormatInt(p.offset, 10)}
		if err := w.WriteHeader(&p.Header); err != nil {
			return nil, err
		}
		if p.Size == 0 {
			continue
		}
		f, err := os.Open(filepath.Join(dir, p.Name))
		if err != nil {
			return nil, err
		}
		_, err = io.Copy(w, io.NewSectionReader(f, p.offset, p.Size))
		f.Close()
		if err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return out.Bytes(), err
}
