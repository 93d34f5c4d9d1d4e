// Package client is how a node's other processes use its cache process.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/awake"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/view"
)

// A Client is the mount process's source of items. It reads what is cached straight
// from the arena, and asks the cache process for the rest. If that process
// is restarted, the Client asks the new one again. It is safe for concurrent use.
type Client struct {
	// Clock knows of the suspensions that its waits have lived through.
	Clock awake.Clock

	cache    *store.Reader
	salt     item.Salt
	patience time.Duration
	report   func(*status.Mount)
	finish   func()
	recent   *recentReads
	// asked wakes closeIfReplaced.
	asked chan struct{}

	hits, misses, waited, reconnects atomic.Int64

	mu    sync.Mutex // guards the fields below, and each wait's
	link  *link.Link // nil while the cache process is away
	waits map[item.ID]*wait
	// stranded is the last word that the job has no root, heard at strandedAt.
	stranded   protocol.Stranded
	strandedAt time.Time
}

// New returns a Client that lasts as long as its process. It calls report to
// fill in the mount process's counters when the job's status is gathered or the cache process is lost, and finish as the job ends.
func New(local job.Local, cache *os.File, report func(*status.Mount), finish func()) (*Client, error) {
	reader, err := store.NewReader(local, cache)
	if err != nil {
		return nil, err
	}
	c := &Client{cache: reader, salt: local.Spec.Key.Salt(), patience: local.Spec.Patience(), report: report, finish: finish, waits: map[item.ID]*wait{}}
	c.recent = newRecentReads(reader.Memory())
	c.asked = make(chan struct{}, 1)
	go c.stayConnected(local.Dir)
	return c, nil
}

// Memory returns how many bytes of items the node can have at hand.
func (c *Client) Memory() int64 { return c.cache.Memory() }

// Crowded reports whether the job has had to give up items for lack of room.
func (c *Client) Crowded() bool { return c.cache.JobIsCrowded() }

func (c *Client) stayConnected(dir job.Dir) {
	const firstPause, longestPause = 2 * time.Millisecond, 100 * time.Millisecond
	for pause := firstPause; ; pause = min(pause*3/2, longestPause) {
		if l, err := connect(context.Background(), dir); err == nil {
			c.replay(l)
			go c.closeIfReplaced(l, dir)
			_ = l.Serve(c.handle) // whatever ended it, the remedy is to connect again
			c.reconnects.Add(1)
			c.report(new(status.Mount))
			pause = firstPause
		}
		time.Sleep(pause)
	}
}

func (c *Client) handle(l *link.Link, m link.Message) error {
	switch m.Op {
	case protocol.OpReady:
		id, err := protocol.ReadID(m.Body)
		c.cache.Expect(id)
		c.end(id, nil)
		return err
	case protocol.OpFail:
		fail, err := protocol.ReadFail(m.Body)
		c.end(fail.ID, fail)
		return err
	case protocol.OpStranded:
		stranded, err := protocol.ReadStranded(m.Body, job.MaxNodes, job.MaxTrees)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.stranded, c.strandedAt = stranded, time.Now()
		return err
	case protocol.OpFinish:
		return call.Answer(l, m, func(context.Context) ([]byte, error) {
			c.finish()
			return nil, nil
		})
	case protocol.OpLatest:
		return call.Answer(l, m, func(context.Context) ([]byte, error) { return protocol.EncodeIDs(c.recent.list(time.Now())), nil })
	case protocol.OpReport:
		return call.Answer(l, m, func(context.Context) ([]byte, error) {
			var mountProcess status.Mount
			c.report(&mountProcess)
			return json.Marshal(mountProcess)
		})
	}
	return errors.ErrUnsupported
}

// AddTo adds c's counts to s.
func (c *Client) AddTo(s *status.Mount) {
	s.Hits += c.hits.Load()
	s.Waits += c.misses.Load()
	s.Reconnects += c.reconnects.Load()
	s.WaitSeconds += time.Duration(c.waited.Load()).Seconds()
}

// read calls try until the item is in the cache when it looks.
func (c *Client) read(ctx context.Context, key item.Key, try func(item.ID) error) error {
	id := c.salt.ID(key)
	began := time.Now()
	byRank := item.UrgencyOf(ctx) == item.Demand
	if byRank {
		c.recent.add(id, began)
	}
	if err := try(id); !errors.Is(err, store.ErrAbsent) {
		if byRank {
			c.hits.Add(1)
		}
		return err
	} else if ctx.Value(view.AtHandKey{}) != nil {
		return err
	}
	if byRank {
		c.misses.Add(1)
		defer func() { c.waited.Add(int64(time.Since(began))) }()
	}
	for {
		if err := c.await(ctx, key, began); err != nil {
			return err
		}
		if err := try(id); !errors.Is(err, store.ErrAbsent) {
			return err
		}
	}
}

// Entry returns the attributes of path.
func (c *Client) Entry(ctx context.Context, path string) (item.Entry, error) {
	var answer item.Answer
	err := c.read(ctx, item.EntryOf(path), func(id item.ID) (err error) {
		answer, _, err = c.cache.Meta(id)
		return err
	})
	if err != nil {
		return item.Entry{}, err
	}
	return answer.Entry()
}

// Whole returns a copy of an item.
func (c *Client) Whole(ctx context.Context, key item.Key) (answer item.Answer, err error) {
	err = c.read(ctx, key, func(id item.ID) (err error) {
		var length int
		if answer, length, err = c.cache.Meta(id); err != nil || length == 0 {
			return err
		}
		answer.Body = make([]byte, length)
		return c.cache.ReadAt(id, answer.Body, 0)
	})
	return answer, err
}

// ReadAt fills all of p with the bytes of an item's body from off.
func (c *Client) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	if key.IsPart() && c.cache.InMemory(c.salt.ID(key.Chunk())) {
		start, _ := key.Range()
		key, off = key.Chunk(), off+int(start%item.ChunkSize)
	}
	return c.read(ctx, key, func(id item.ID) error { return c.cache.ReadAt(id, p, off) })
}

// IsLast reports whether an item that has been read came by its last allowed fetch.
func (c *Client) IsLast(key item.Key) bool {
	return c.cache.Marks(c.salt.ID(key))&store.FromLastFetch != 0
}
