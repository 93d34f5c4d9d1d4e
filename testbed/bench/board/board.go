// Package board lets the machines of a benchmark keep in step by data alone. Guests
// leave notes on a board at one machine, and wait for the notices that it posts.
// Nothing on a board is ever run, and it is open to whoever can reach its port.
package board

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// hold is the longest that a request for a notice waits before it must be repeated.
const hold = 15 * time.Second

// A Board holds notes and notices by topic.
type Board struct {
	server http.Server

	mu     sync.Mutex // guards topics, and the notes in each
	topics map[string]*topic
}

type topic struct {
	notes map[string][]byte
	// noted has a token whenever there is a note that Gather has not seen.
	noted chan struct{}
	// posted is closed once notice is set.
	posted chan struct{}
	notice []byte
}

// Serve opens a board on l for the guests that give the same agenda.
func Serve(l net.Listener, agenda string) *Board {
	b := &Board{topics: map[string]*topic{}}
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /"+agenda+"/{topic}/{guest}", b.takeNote)
	mux.HandleFunc("GET /"+agenda+"/{topic}", b.giveNotice)
	b.server.Handler = mux
	go b.server.Serve(l) //nolint:errcheck // it ends only with Close
	return b
}

// Close closes the board once the requests under way are answered, or after a second.
func (b *Board) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = b.server.Shutdown(ctx)
	b.server.Close()
}

func (b *Board) topic(name string) *topic {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.topics[name] == nil {
		b.topics[name] = &topic{notes: map[string][]byte{}, noted: make(chan struct{}, 1), posted: make(chan struct{})}
	}
	return b.topics[name]
}

func (b *Board) takeNote(w http.ResponseWriter, r *http.Request) {
	note, err := io.ReadAll(r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	t := b.topic(r.PathValue("topic"))
	b.mu.Lock()
	t.notes[r.PathValue("guest")] = note
	b.mu.Unlock()
	select {
	case t.noted <- struct{}{}:
	default:
	}
}

func (b *Board) giveNotice(w http.ResponseWriter, r *http.Request) {
	t := b.topic(r.PathValue("topic"))
	select {
	case <-t.posted:
		w.Header().Set("Content-Encoding", "gzip")
		_, _ = w.Write(t.notice) // the guest asks again
	case <-time.After(hold):
		w.WriteHeader(http.StatusNoContent)
	case <-r.Context().Done():
	}
}

// Post publishes the one notice of a topic. It must have a JSON form.
func (b *Board) Post(name string, notice any) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	if err := json.NewEncoder(w).Encode(notice); err != nil {
		panic(err)
	}
	w.Close()
	t := b.topic(name)
	t.notice = packed.Bytes()
	close(t.posted)
}

// Gather waits until each of guests has left a note on a topic, or until the
// deadline. It returns the notes that came, by guest.
func Gather[Note any](ctx context.Context, b *Board, name string, guests []string, deadline time.Time) map[string]Note {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	t := b.topic(name)
	notes := map[string]Note{}
	for {
		b.mu.Lock()
		fresh := t.notes
		t.notes = map[string][]byte{}
		b.mu.Unlock()
		for _, guest := range guests {
			var note Note
			if text, ok := fresh[guest]; ok && json.Unmarshal(text, &note) == nil {
				notes[guest] = note
			}
		}
		if len(notes) == len(guests) || ctx.Err() != nil {
			return notes
		}
		select {
		case <-t.noted:
		case <-ctx.Done():
		}
	}
}
