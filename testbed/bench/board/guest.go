package board

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// client goes straight to the board, whatever proxy the environment names.
var client = http.Client{Transport: &http.Transport{}, Timeout: hold + 10*time.Second}

// A Guest is one machine's side of a board.
type Guest struct {
	Name, Address, Agenda string
	// Patience is how long the guest keeps trying a board that it cannot reach.
	Patience time.Duration
}

// Leave leaves a note on a topic.
func (g Guest) Leave(ctx context.Context, topic string, note any) error {
	body, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return g.request(ctx, http.MethodPut, topic+"/"+url.PathEscape(g.Name), body, nil)
}

// Await waits for a topic's notice, and decodes it into notice unless that is nil.
func (g Guest) Await(ctx context.Context, topic string, notice any) error {
	return g.request(ctx, http.MethodGet, topic, nil, notice)
}

func (g Guest) request(ctx context.Context, method, path string, body []byte, reply any) error {
	for heard := time.Now(); ctx.Err() == nil; {
		code, err := g.try(ctx, method, path, body, reply)
		switch {
		case err != nil && time.Since(heard) > g.Patience:
			return fmt.Errorf("no answer from the collector for %v: %w", g.Patience, err)
		case err != nil:
			time.Sleep(250 * time.Millisecond)
		case code == http.StatusOK:
			return nil
		case code == http.StatusNoContent:
			heard = time.Now()
		default:
			return fmt.Errorf("the collector at %s answered %d: was it given the same flags?", g.Address, code)
		}
	}
	return ctx.Err()
}

func (g Guest) try(ctx context.Context, method, path string, body []byte, reply any) (int, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+g.Address+"/"+g.Agenda+"/"+path, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && reply != nil {
		err = json.NewDecoder(response.Body).Decode(reply)
	}
	return response.StatusCode, err
}
