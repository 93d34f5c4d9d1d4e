package sim

import (
	"context"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/topology"
)

const maxFetches = job.DefaultMaxFetches

// zeros is the content of every file.
var zeros = make([]byte, item.ChunkSize)

// A fileServer is shared storage. It serves operations in turn, at the setup's rate.
type fileServer struct {
	entries map[string]item.Entry
	names   map[string]item.Listing
	// fetches counts what it has served of each item, and operations all of its calls.
	fetches    map[item.ID]int
	operations int
	// unvalidated has the chunks that readers have read since the root last validated them.
	unvalidated map[item.Key]bool
	// readersReads counts those reads.
	readersReads int
	// storageFree is when it can start another.
	storageFree time.Duration
	// outageEnds is until when it fails readers' reads. The root's own calls try again, and so only wait.
	outageEnds time.Duration
	// mountFree is when each crawling mount has ended its reads.
	mountFree map[topology.Node]time.Duration
}

func newFileServer() fileServer {
	return fileServer{entries: map[string]item.Entry{"/": {Mode: syscall.S_IFDIR}}, names: map[string]item.Listing{}, fetches: map[item.ID]int{}, unvalidated: map[item.Key]bool{}, mountFree: map[topology.Node]time.Duration{}}
}

// create puts a file or directory on storage, with its ancestors. A directory that the
// root has listed has no new names for it, so tests create all that they need first or
// else under "/", which is not listed.
func (s *fileServer) create(name string, e item.Entry) {
	dir := path.Dir(name)
	if _, ok := s.entries[dir]; !ok {
		s.create(dir, item.Entry{Mode: syscall.S_IFDIR})
	}
	if _, ok := s.entries[name]; !ok {
		s.names[dir] = append(s.names[dir], item.Name{Name: path.Base(name), Ino: uint64(len(s.entries)), Type: uint8(e.Mode >> 12)})
	}
	s.entries[name] = e
}

// refetches returns how many fetches were not an item's first.
func (s *fileServer) refetches() (count int) {
	for _, fetches := range s.fetches {
		count += fetches - 1
	}
	return count
}

// storageClient is a node as its root's Storage.
type storageClient struct{ *node }

// calls makes so many calls, one after another. The root is told the last one's time.
func (c storageClient) calls(count int) {
	for i := range count {
		c.operations++
		c.storageFree = max(c.storageFree, c.now, c.outageEnds) + time.Second/time.Duration(c.storageRate)
		took := c.storageFree - c.now + c.storageLatency
		scheduler(c).sleep(took)
		if i == count-1 {
			c.root().TimedStat("/", took, 0)
		}
	}
}

func (c storageClient) count(key item.Key) {
	c.fetches[salt.ID(key)]++
	require.LessOrEqual(c, c.fetches[salt.ID(key)], maxFetches)
}

func (c storageClient) Entry(_ context.Context, req storage.EntryRequest, _ []byte) (item.Answer, error) {
	e, ok := c.entries[req.Path]
	e.ByName = req.Path == "/"
	e.Inline = req.Inline && e.IsFile() && e.Size <= item.ChunkSize
	if !ok {
		return item.ErrMissing.Answer(), nil
	}
	if !e.Inline {
		c.calls(c.fileOps - 1)
		return item.Answer{Meta: e.Append(nil)}, nil
	}
	if err := req.Permit(); err != nil {
		return item.Answer{}, err
	}
	c.count(item.EntryOf(req.Path))
	c.calls(c.fileOps)
	return item.Answer{Meta: e.Append(nil), Body: zeros[:e.Size]}, nil
}

func (c storageClient) Range(_ context.Context, key item.Key, file item.Entry, _ []byte) (item.Answer, error) {
	c.count(key)
	c.calls(1) // its stat is shared with many, and takes as long
	offset, length := key.Range()
	return item.Answer{Body: zeros[:min(length, file.Size-offset)]}, nil
}

func (c storageClient) Listing(_ context.Context, dir string, _ item.Entry) (item.Listing, error) {
	c.calls(c.fileOps - 1)
	return slices.SortedFunc(slices.Values(c.names[dir]), func(a, b item.Name) int { return strings.Compare(a.Name, b.Name) }), nil
}

func (c storageClient) ListingInRuns(ctx context.Context, dir string, e item.Entry, _ storage.Runs) (item.Dirents, error) {
	names, err := c.Listing(ctx, dir, e)
	return item.Dirents(names), err
}

func (c storageClient) Probe(context.Context, string, item.Entry) (err error) {
	if c.now < c.outageEnds {
		err = storage.ErrNothingRead
	}
	c.calls(1)
	return err
}

func (c storageClient) Spent(item.Key) int             { return 0 }
func (c storageClient) Lacks(string) bool              { return false }
func (c storageClient) MountOf(string) string          { return "/" }
func (c storageClient) ChunksPerRequest(string) uint32 { return 1 }
func (c storageClient) ValidatesInTurn(string) bool    { return false }
func (c storageClient) ChecksWays(string) bool         { return false }

func (c storageClient) Check(context.Context, storage.Round) func(storage.Way) error { return nil }

func (c storageClient) Order(int64) []item.Key { return nil }
