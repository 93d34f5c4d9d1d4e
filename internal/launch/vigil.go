package launch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/site/listener"
)

func (s *server) newVigil() *listener.Vigil {
	names := s.hosts.Names()
	var addresses sync.Map
	return listener.NewVigil(len(names), slices.Index(names, s.job.Host), func(ctx context.Context, host int, about listener.Span) (*listener.Conn, error) {
		address, _ := addresses.LoadOrStore(host, sync.OnceValue(func() string { return s.locate(ctx, names[host]).Address(names[host]) }))
		c, err := s.Dial(ctx, address.(func() string)())
		if err != nil {
			return nil, err
		}
		if err := c.Send(request{Ended: about}); err != nil {
			return nil, errors.Join(err, c.Close())
		}
		return c, nil
	})
}

// outlastRanks keeps this host's nodes, if it has any, until the job has ended on every host or the scheduler has killed its ranks.
func (s *server) outlastRanks(killWait time.Duration) {
	if len(agentDirs()) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), killWait)
		defer cancel()
		s.vigil.Keep(ctx)
	}
}
