package image

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
)

func TestManyReadersGetTheRightBytes(t *testing.T) {
	content := noise(5*item.ChunkSize + 123)
	f, _ := openOne(t, packed(t, content, pack.Main))
	var readers sync.WaitGroup
	for seed := range uint64(16) {
		readers.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				off := rng.IntN(len(content))
				p := make([]byte, rng.IntN(min(len(content)-off, 3*format.MaxFrame)+1))
				assert.NoError(t, f.ReadAt(t.Context(), p, int64(off)))
				assert.True(t, bytes.Equal(content[off:off+len(p)], p), "%d bytes at %d", len(p), off)
			}
		})
	}
	readers.Wait()
}

func TestAReaderInOrderHasFramesDecodedAhead(t *testing.T) {
	f, live := openOne(t, packed(t, noise(8*item.ChunkSize), pack.Main))
	clear(live.reads)
	const upTo = 3 * item.ChunkSize
	for off := int64(0); off < upTo; off += 4096 {
		require.NoError(t, f.ReadAt(t.Context(), make([]byte, 4096), off))
		require.Eventually(t, func() bool { return len(decodingAhead) == 0 }, time.Minute, 50*time.Microsecond)
	}
	assert.Len(t, live.reads, upTo/format.MaxFrame+maxDecodeAhead)
	for off, reads := range live.reads {
		assert.Equal(t, 1, reads, off)
	}
}

func TestScatteredReadsDecodeNothingAhead(t *testing.T) {
	f, live := openOne(t, packed(t, noise(8*item.ChunkSize), pack.Main))
	clear(live.reads)
	for _, chunk := range []int64{5, 1, 7, 3} {
		require.NoError(t, f.ReadAt(t.Context(), make([]byte, 10), chunk*item.ChunkSize))
	}
	assert.Len(t, live.reads, 4)
}

func TestRecordedLaunchIsFetchedAtOpen(t *testing.T) {
	_, live := openOne(t, packed(t, noise(3*item.ChunkSize), pack.Hot))
	assert.Equal(t, int64(len(live.data))-tables(live.data), live.prefetched)
}

func TestReaderWhoGivesUpFailsNobodyElse(t *testing.T) {
	f, live := openOne(t, packed(t, []byte("hello"), pack.Main))
	impatient, giveUp := context.WithCancel(t.Context())
	reading := make(chan struct{})
	live.before = func(ctx context.Context) error {
		if ctx.Done() == impatient.Done() {
			close(reading)
			<-ctx.Done()
		}
		return ctx.Err()
	}
	go func() { _ = f.ReadAt(impatient, make([]byte, 5), 0) }()
	<-reading
	time.AfterFunc(20*time.Millisecond, giveUp)
	assert.NoError(t, f.ReadAt(t.Context(), make([]byte, 5), 0))
}

func TestTroubleWithTheFileIsNeverAMiss(t *testing.T) {
	f, live := openOne(t, packed(t, []byte("hello"), pack.Main))
	p := make([]byte, 5)

	live.before = func(context.Context) error { return item.ErrMissing }
	err := f.ReadAt(t.Context(), p, 0)
	assert.ErrorIs(t, err, syscall.EIO)
	assert.NotErrorIs(t, err, syscall.ENOENT)

	live.before = func(context.Context) error { return errors.New("no parent") }
	err = f.ReadAt(t.Context(), p, 0)
	assert.ErrorContains(t, err, "no parent")
	assert.NotErrorAs(t, err, new(*item.Refusal))

	live.before = nil
	assert.NoError(t, f.ReadAt(t.Context(), p, 0), "a failure is not remembered")
}

func TestUnreachableRangeIsReadLiveOnlyFromTheSameFile(t *testing.T) {
	s, snapshot, err := openBytes(t.Context(), packed(t, []byte("hello"), pack.Main))
	require.NoError(t, err)
	snapshot.before = func(context.Context) error { return errors.New("fetched 3 times") }
	f, err := s.Root().Lookup(t.Context(), "f")
	require.NoError(t, err)
	p := make([]byte, 5)

	s.live = liveTop{file: &liveFile{data: []byte("hello"), reads: map[int64]int{}}}
	require.NoError(t, f.ReadAt(t.Context(), p, 0))
	assert.Equal(t, "hello", string(p))

	s.live = liveTop{file: &liveFile{data: []byte("HELLO, again"), reads: map[int64]int{}}}
	assert.ErrorContains(t, f.ReadAt(t.Context(), p, 0), "fetched 3 times")
}

func TestNoChangedByteGoesUnnoticed(t *testing.T) {
	content := noise(300)
	good := packed(t, content, pack.Main)
	bad := bytes.Clone(good)
	for at := format.HeaderOffset - 1; at < len(good); at++ {
		bad[at-1], bad[at] = good[at-1], good[at]^0x10
		s, _, err := openBytes(t.Context(), bad)
		if err != nil {
			continue
		}
		require.ErrorIs(t, s.Verify(t.Context()), format.ErrDamaged, at)
		f, err := s.Root().Lookup(t.Context(), "f")
		require.NoError(t, err)
		p := make([]byte, len(content))
		if err := f.ReadAt(t.Context(), p, 0); err == nil {
			require.Equal(t, content, p, at)
		}
	}
}

func TestDescribeNamesTheFileAndTheCause(t *testing.T) {
	dir, good := t.TempDir(), packed(t, []byte("hello"), pack.Main)
	labelHit := bytes.Clone(good)
	labelHit[100] ^= 1
	for name, data := range map[string][]byte{"good": good, "short": good[:len(good)-1], "text": []byte("#!/bin/sh"), "hit": labelHit} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	require.NoError(t, syscall.Mkfifo(dir+"/fifo", 0o600))
	require.NoError(t, os.Symlink("gone", dir+"/moved"))

	for name, cause := range map[string]string{
		"short": "truncated", "text": "not a treecache snapshot", "hit": "damaged",
		"fifo": "not a regular file", ".": "not a regular file", "absent": "no such file", "moved": `links to "gone"`,
	} {
		_, err := Describe(dir + "/" + name)
		assert.ErrorContains(t, err, dir+"/"+name)
		assert.ErrorContains(t, err, cause)
	}
	info, err := Describe(dir + "/good")
	require.NoError(t, err)
	assert.Regexp(t, `^serving "/sw" from snapshot ".*/good", saved .* ago \(19`, info.String())
}

func BenchmarkReadInOrder(b *testing.B) {
	content := noise(64 << 20)
	for i := range content {
		content[i] &= 3
	}
	f, _ := openOne(b, packed(b, content, pack.Main))
	p := make([]byte, 128<<10)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		for off := 0; off < len(content); off += len(p) {
			require.NoError(b, f.ReadAt(b.Context(), p, int64(off)))
		}
	}
}
