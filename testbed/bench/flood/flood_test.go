package flood

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFloodIsCountedBySender(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	sink, start, sending := Drain(l), time.Now(), make(chan error)
	go func() { sending <- Send(t.Context(), "m1", []string{l.Addr().String(), l.Addr().String()}, start) }()
	rates := sink.Rates(start)
	require.NoError(t, <-sending)
	assert.Len(t, rates, 1)
	assert.Positive(t, rates["m1"])
}
