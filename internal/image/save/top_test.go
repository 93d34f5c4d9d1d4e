package save

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
)

func TestASaveHoldsAllOrNothingOfAnInstallInItsTop(t *testing.T) {
	s := newSite(t, map[string][]byte{"meta/record": nil})
	const skew = 500 * time.Millisecond
	ended := make(chan error)
	go func() {
		_, err := Save(t.Context(), s.dir, s.out, Choices{}, Storage{Skew: skew, Calls: 8}, new(Progress))
		ended <- err
	}()
	time.Sleep(skew / 2) // which aims between the pin and the instant; the test holds wherever it lands
	s.write("module", []byte("code"))
	s.write("meta/record", []byte("module"))
	if err := <-ended; err != nil {
		assert.ErrorContains(t, err, "changed while")
		return
	}
	f, err := image.OpenFile(s.out)
	require.NoError(t, err)
	defer f.Close()
	m := f.Manifest()
	_, hasModule := m.Child(0, "module")
	meta, _ := m.Child(0, "meta")
	record, _ := m.Child(meta, "record")
	assert.True(t, hasModule || m.Record(record).Entry.Size == 0, "the record names a module that is not there")
}

func TestASaveDoesNotTrustThePinOfATopThatIsChanging(t *testing.T) {
	s := newSite(t, map[string][]byte{"f": {1}})
	src := newSource(t.Context(), s.dir, []string{s.dir}, unlimited, new(Progress))
	defer src.Close()
	s.write("new", nil)
	_, err := src.scan(t.Context())
	assert.ErrorContains(t, err, "changed while")
}

func TestASaveStartsAgainIfItsTopChangedForAMoment(t *testing.T) {
	s := newSite(t, nil)
	starts := 0
	src, top, err := scanAtRest(t.Context(), func() *source {
		src := newSource(t.Context(), s.dir, []string{s.dir}, unlimited, new(Progress))
		if starts++; starts == 1 {
			s.write("new", nil)
		}
		return src
	})
	require.NoError(t, err)
	defer src.Close()
	assert.Len(t, top.children, 1)
}
