package listener

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

// vigils returns those of a job in which some hosts have no listener, and one is silent while cut says so.
func vigils(t *testing.T, hosts int, absent []int, cut func(host int) bool) []*Vigil {
	t.Helper()
	network, err := NewNetwork(job.Key{1})
	require.NoError(t, err)
	all := make([]*Vigil, hosts)
	for own := range all {
		all[own] = NewVigil(hosts, own, func(ctx context.Context, host int, about Span) (*Conn, error) {
			if slices.Contains(absent, host) {
				return nil, syscall.ECONNREFUSED
			} else if cut(host) {
				return nil, os.ErrDeadlineExceeded
			}
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				if c, err := handshake(ctx, tls.Server(far, network.tls)); err == nil {
					all[host].Serve(c, about)
				}
			}()
			return handshake(ctx, tls.Client(near, network.tls))
		})
	}
	return all
}

func TestNoHostLeavesBeforeTheJobHasEndedOnAll(t *testing.T) {
	const hosts = 2*vigilWidth + 4
	for name, c := range map[string]struct {
		last   int
		absent []int
		isCut  bool
	}{
		"the first host is last":       {last: 0},
		"a leaf is last":               {last: hosts - 1},
		"it is silent":                 {last: hosts - 1, isCut: true},
		"its parent has no listener":   {last: hosts - 1, absent: []int{2}},
		"no host above it has one":     {last: hosts - 1, absent: []int{0, 2}},
		"the others' parents lack one": {last: 0, absent: []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				saved := time.Now().Add(time.Minute)
				left := make(chan time.Time)
				for host, v := range vigils(t, hosts, c.absent, func(host int) bool { return c.isCut && host == c.last && time.Now().Before(saved) }) {
					if slices.Contains(c.absent, host) {
						continue
					}
					go func() {
						if host == c.last {
							time.Sleep(time.Until(saved))
						}
						v.Keep(t.Context())
						left <- time.Now()
					}()
				}
				for range hosts - len(c.absent) {
					assert.WithinRange(t, <-left, saved, saved.Add(time.Second+time.Duration(min(len(c.absent), 1))*returnTime))
				}
			})
		})
	}
}
