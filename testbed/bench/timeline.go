package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/standin"
)

// A Timeline is a launch over time. Every figure in it is a sum since the common start.
type Timeline struct {
	Storage  []StorageSample           `json:"storage"`
	Machines map[string]usage.Timeline `json:"machines"`
}

// A StorageSample is what storage has served up to a time.
type StorageSample struct {
	At    time.Duration `json:"at_ns"`
	Ops   int64         `json:"ops"`
	Bytes int64         `json:"bytes"`
}

// watchStorage samples the stand-in until stop is called.
func watchStorage(ctx context.Context, server *standin.Remote, start time.Time) (stop func() []StorageSample) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan []StorageSample)
	go func() {
		var samples []StorageSample
		for again := sleep(ctx, time.Until(start)); again; again = sleep(ctx, usage.Interval) {
			if ops, err := server.Ops(ctx); err == nil {
				samples = append(samples, StorageSample{time.Since(start), ops.Total, ops.Bytes})
			}
		}
		done <- samples
	}()
	return func() []StorageSample {
		cancel()
		return <-done
	}
}

// forever is after every sample.
const forever time.Duration = math.MaxInt64

// storageUntil returns what storage had served by a time.
func (t Timeline) storageUntil(until time.Duration) (last StorageSample) {
	for _, s := range t.Storage {
		if s.At <= until {
			last = s
		}
	}
	return last
}

// A Cost is what moving the input had taken up to some time.
type Cost struct {
	// Network is the bytes that all machines sent, over those of the input.
	Network float64 `json:"network_bytes_over_input"`
	// Root and Node are CPU seconds for each GB of input, without ranks: on the first
	// machine, and on the median one.
	Root float64 `json:"root_cpu_seconds_per_gb"`
	Node float64 `json:"node_cpu_seconds_per_gb"`
}

func (c Cost) String() string {
	return fmt.Sprintf("the network carried it %.2f times; CPU seconds a GB: %.2f on the root's machine, %.2f on the median one", c.Network, c.Root, c.Node)
}

// cost sums up the timeline until a time, for so many bytes of input.
func (t Timeline) cost(until time.Duration, root string, input int64) (c Cost) {
	perGB := func(s usage.Sample) float64 { return s.Watched.Seconds() / (float64(input) / 1e9) }
	var nodes []float64
	for _, samples := range t.Machines {
		last := samples.Until(until)
		c.Network += float64(last.Sent) / float64(input)
		nodes = append(nodes, perGB(last))
	}
	c.Root, c.Node = perGB(t.Machines[root].Until(until)), quantile(nodes, 0.5)
	return c
}
