package launch

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
)

// A description tells the agents what to run. It is the same for all of them.
type description struct {
	Spec *job.Spec
	// Hosts gives the name of each node's host, which its address need not show.
	Hosts []string
	// Stable says that nodes are to live under the stable prefix.
	Stable bool
	// Relays gives the address of each host's.
	Relays []string
}

// stopWord is the last line of an agent's input, unless the job is to go on until its ranks have ended.
const stopWord = "stop"

// describe lets feed announce the job.
func (f *Fleet) describe(d description) {
	f.parcel = relay.Seal(job.Encode(d))
	close(f.described)
}

// feed writes all that one srun or ssh passes on to its agents. srun sends a copy to each host, so only a
// seed is given more than a few short lines. A write fails only if the agents have ended.
func (f *Fleet) feed(input io.Writer, seed bool) {
	_, _ = fmt.Fprintln(input, f.pass)
	if seed {
		_, _ = input.Write(f.executable)
	}
	select {
	case <-f.described:
		parcel := f.parcel
		if !seed {
			parcel.Sealed = nil
		}
		_ = json.NewEncoder(input).Encode(parcel)
	case <-f.stopping:
	}
	<-f.stopping
	if !f.leaving.Load() {
		_, _ = fmt.Fprintln(input, stopWord)
	}
}

// readInput follows an agent's input. The channel gives the parcel, if one comes, and is closed at
// the input's end. The context ends when the launcher says to stop.
func readInput(input io.Reader) (context.Context, <-chan relay.Parcel) {
	ctx, stop := context.WithCancel(context.Background())
	parcels := make(chan relay.Parcel, 1)
	go func() {
		defer close(parcels)
		r := bufio.NewReader(io.MultiReader(strings.NewReader(os.Getenv(heardVariable)+"\n"), input))
		for line, err := r.ReadString('\n'); err == nil; line, err = r.ReadString('\n') {
			if strings.TrimSpace(line) == stopWord {
				stop()
				return
			}
			if p := new(relay.Parcel); json.Unmarshal([]byte(line), p) == nil {
				parcels <- *p
			}
		}
	}()
	return ctx, parcels
}
