package holes

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

const mib, size = 1 << 20, 64 << 20

// showing answers as storage does that sees only these runs of data.
func showing(data ...Span) Seek {
	return func(offset int64, whence int) (int64, error) {
		for _, run := range data {
			switch {
			case offset >= run.To:
			case whence == unix.SEEK_DATA:
				return max(offset, run.From), nil
			case offset >= run.From:
				return run.To, nil
			}
		}
		if whence == unix.SEEK_DATA {
			return 0, unix.ENXIO
		}
		return offset, nil
	}
}

func TestAHoleIsBelievedOnlyIfAllTheEvidenceAgrees(t *testing.T) {
	first, second := Span{0, 8 * mib}, Span{24 * mib, 32 * mib}
	truly := showing(first, second)
	falsely := func(call int, offset int64, err error) Seek {
		return func(from int64, whence int) (int64, error) {
			if whence == call && from > 0 {
				return offset, err
			}
			return truly(from, whence)
		}
	}
	for name, c := range map[string]struct {
		seek      Seek
		allocated int64
		want      []Span
	}{
		"true answers":            {truly, 16 * mib, []Span{{8 * mib, 24 * mib}, {32 * mib, size}}},
		"some bookkeeping":        {showing(second), 8*mib + 8192, []Span{{0, 24 * mib}, {32 * mib, size}}},
		"compressed":              {showing(Span{24 * mib, size}), mib, nil},
		"a record is missed":      {showing(second), 8*mib + 16384, nil},
		"its only page is missed": {showing(), 4096, nil},
		"no data is ever found": {func(from int64, whence int) (int64, error) {
			if whence == unix.SEEK_DATA {
				return 0, unix.ENXIO
			}
			return showing(first, Span{9 * mib, 9*mib + 4096})(from, whence)
		}, 8*mib + 4096, nil},
		"all hole":             {showing(), 0, []Span{{0, size}}},
		"no holes known":       {showing(Span{0, size}), 16 * mib, nil},
		"always ENXIO":         {func(int64, int) (int64, error) { return 0, unix.ENXIO }, 0, nil},
		"ENXIO for data":       {falsely(unix.SEEK_DATA, 0, unix.ENXIO), 16 * mib, nil},
		"a run is missed":      {showing(second), 16 * mib, nil},
		"a failure":            {falsely(unix.SEEK_DATA, 0, unix.EIO), 0, nil},
		"data in a hole":       {falsely(unix.SEEK_DATA, 8*mib, nil), 0, nil},
		"a hole in data":       {falsely(unix.SEEK_HOLE, 24*mib, nil), 0, nil},
		"an answer that falls": {falsely(unix.SEEK_HOLE, 1, nil), 0, nil},
	} {
		s := NewSurvey(size, c.allocated/512)
		for !s.Done() {
			assert.Empty(t, s.Holes(), name)
			s.Step(c.seek)
		}
		assert.Equal(t, c.want, s.Holes(), name)
		for _, hole := range c.want {
			assert.True(t, s.IsHole(hole), name)
			assert.False(t, s.IsHole(Span{hole.From - 1, hole.To}), name)
			assert.False(t, s.IsHole(Span{hole.From, hole.To + 1}), name)
		}
	}
}

func TestASurveyCostsNoMoreThanAFewCallsForEachMiB(t *testing.T) {
	var runs []Span
	for at := int64(0); at < size; at += 32 << 10 {
		runs = append(runs, Span{at, at + 16<<10})
	}
	calls, s := 0, NewSurvey(size, size/2/512)
	for !s.Done() {
		s.Step(func(from int64, whence int) (int64, error) { calls++; return showing(runs...)(from, whence) })
	}
	assert.LessOrEqual(t, calls, 3*size/mib)
}
