package warm

import (
	"context"
	"path"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/front/view"
)

// A sweep warms what lies below the directories that ranks have read whole. It goes
// depth first and in byte order, which is how a saved snapshot is laid out.
type sweep struct {
	tree   view.Node
	top    string
	habit  *habit
	helper Orders
	// cold has a token if ranks have found a directory cold since the sweep last looked.
	cold chan struct{}
	// done holds the directories that the sweep has been below.
	done map[string]bool
}

func (s *sweep) run(ctx context.Context) {
	for s.awaitCold(ctx) {
		for dir, ok := s.habit.nextWhole(); ok; dir, ok = s.habit.nextWhole() {
			if node, err := view.Resolve(ctx, s.tree, strings.TrimPrefix(dir, s.top)); err == nil {
				s.below(ctx, dir, node)
			}
		}
	}
}

func (s *sweep) awaitCold(ctx context.Context) bool {
	select {
	case <-s.cold:
		return true
	case <-ctx.Done():
		return false
	}
}

// below sweeps all that is below dir. It skips what it cannot list.
func (s *sweep) below(ctx context.Context, dir string, node view.Node) {
	if s.done[dir] || node.Entry().ByName {
		return
	}
	s.done[dir] = true
	names, _ := node.List(ctx)
	for _, name := range names {
		if name.Type != syscall.DT_DIR {
			continue
		}
		if sub := path.Join(dir, name.Name); s.pass(ctx, sub) {
			if child, err := node.Lookup(ctx, name.Name); err == nil {
				s.below(ctx, sub, child)
			}
		}
	}
}

// pass warms dir when its turn comes, and reports whether to go on below it.
func (s *sweep) pass(ctx context.Context, dir string) bool {
	for {
		switch s.habit.judge(dir) {
		case take:
			s.helper.Sweep(dir)
			return true
		case descend:
			return true
		case avoid:
			return false
		case wait:
			if !s.awaitCold(ctx) {
				return false
			}
		}
	}
}
