package storage

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestAFileLastsOnlyIfItHadSettledAtTheInstant(t *testing.T) {
	instant := time.Now().Add(-time.Hour)
	r := NewReader(Config{Instant: instant})
	defer r.Close()
	for rest, want := range map[time.Duration]bool{Settling - 2*time.Second: false, Settling + 2*time.Second: true} {
		e := item.Entry{Mode: syscall.S_IFREG, Ctime: item.Timestamp{Sec: instant.Add(-rest).Unix(), Nsec: 1}}
		assert.Equal(t, want, r.Lasting(t.TempDir()+"/f", e), rest)
	}
}
