package stage

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// Unpack makes the tree in the archive r at dir. It reads ahead of the unpacking,
// and trusts the archive.
func Unpack(dir string, r io.Reader) error {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
	if err != nil {
		return err
	}
	defer decoder.Close()
	directories, err := readPart(r, nil)
	if err != nil {
		return err
	}

	// Buffers go round between free and full, since fresh memory is slow.
	workers := runtime.GOMAXPROCS(0)
	free, full := make(chan []byte, workers+2), make(chan []byte, workers+2)
	for range cap(free) {
		free <- nil
	}
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		defer close(full)
		for {
			select {
			case <-ctx.Done():
				return nil
			case buffer := <-free:
				part, err := readPart(r, buffer)
				if errors.Is(err, io.EOF) {
					return nil
				} else if err != nil {
					return err
				}
				full <- part
			}
		}
	})
	group.Go(func() error {
		if err := (&unpacker{dir: dir, decoder: decoder}).unpack(directories); err != nil {
			return err
		}
		for range workers {
			group.Go(func() error {
				u := &unpacker{dir: dir, decoder: decoder}
				for part := range full {
					if err := u.unpack(part); err != nil {
						return err
					}
					free <- part
				}
				return nil
			})
		}
		return nil
	})
	return group.Wait()
}

// readPart reads the next part into buffer. It returns io.EOF after the last.
func readPart(r io.Reader, buffer []byte) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err := io.ReadFull(r, buffer)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return buffer, err
}

type unpacker struct {
	dir     string
	decoder *zstd.Decoder
	plain   []byte
}

func (u *unpacker) unpack(part []byte) (err error) {
	if u.plain, err = u.decoder.DecodeAll(part, u.plain[:0]); err != nil {
		return err
	}
	rest := bytes.NewReader(u.plain)
	for entries := tar.NewReader(rest); ; {
		h, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch path := filepath.Join(u.dir, h.Name); h.Typeflag {
		case tar.TypeDir:
			err = os.MkdirAll(path, 0o755)
		case tar.TypeSymlink:
			err = os.Symlink(h.Linkname, path)
		default:
			err = writePiece(path, h, u.plain[len(u.plain)-rest.Len():][:h.Size])
		}
		if err != nil {
			return err
		}
	}
}

func writePiece(path string, h *tar.Header, data []byte) error {
	offset, err := strconv.ParseInt(h.PAXRecords[offsetRecord], 10, 64)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, os.FileMode(h.Mode)|0o200)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	// Python recompiles a module whose time is not the one in its .pyc.
	return errors.Join(err, f.Close(), os.Chtimes(path, h.ModTime, h.ModTime))
}
