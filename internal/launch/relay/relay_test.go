package relay

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const pass = "pass"

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func TestHostsBelowADeadPausedOrWrongOneGetTheProgramAndTheJob(t *testing.T) {
	const hosts, dead, paused, wrong = 44, 0, 1, 2 // each of the three has children
	dir, program, parcel := t.TempDir(), bytes.Repeat([]byte("program"), 10_000), Seal([]byte("job"))
	open := func(r *Relay, p Parcel) {
		got, err := r.Open(t.Context(), p)
		assert.NoError(t, err)
		assert.Equal(t, "job", string(got))
	}
	serve := func(l net.Listener, file string, content []byte, p Parcel) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, file), content, 0o600))
		r := New(file, pass, filepath.Join(dir, file), nil, nil)
		_, err := r.Open(t.Context(), p)
		require.NoError(t, err)
		go r.Serve(l)
	}
	seed := listen(t)
	serve(seed, "seed", program, parcel)
	var (
		listeners []net.Listener
		addresses []string
	)
	for range hosts {
		l := listen(t)
		listeners, addresses = append(listeners, l), append(addresses, l.Addr().String())
	}
	require.NoError(t, listeners[dead].Close())
	serve(listeners[wrong], "wrong", []byte("another program"), Seal([]byte("bad")))

	tree := NewTree([]string{seed.Addr().String()}, addresses)
	var starting sync.WaitGroup
	for place := max(dead, paused, wrong) + 1; place < hosts; place++ {
		starting.Go(func() {
			branch, at := tree, place // as under Slurm, or else as under ssh
			if place%2 == 0 {
				branch, at = tree.For(place)
			}
			file := filepath.Join(dir, fmt.Sprint(place))
			script := `fail() { echo "$1" >&2; exit 1; }; pause() { sleep $1; }; ` + FetchScript + ` echo $` + SourcesVariable
			c := exec.CommandContext(t.Context(), "bash", append([]string{"-c", script, "bash"}, branch.Sources...)...)
			c.Env = append(os.Environ(), PassVariable+"="+pass, "program="+file, fmt.Sprint("size=", len(program)),
				fmt.Sprintf("sha256=%x", sha256.Sum256(program)), fmt.Sprint("place=", at), "seeds=1")
			c.Stderr = os.Stderr
			sources, err := c.Output()
			assert.NoError(t, err)
			got, _ := os.ReadFile(file)
			assert.Equal(t, program, got)
			r := New(file, pass, file, nil, strings.Fields(string(sources)))
			go r.Serve(listeners[place])
			open(r, Parcel{Key: parcel.Key, Size: parcel.Size})
		})
	}
	starting.Wait()
}

func TestAHostOutwaitsASilentSourceButNotOneThatRefuses(t *testing.T) {
	parcel, l := Seal([]byte("job")), listen(t)
	fetch := func(pass string) ([]byte, error) {
		r := New("host", pass, "", nil, []string{l.Addr().String()})
		r.patience = answerTime * 3 / 2
		return r.Open(t.Context(), Parcel{Key: parcel.Key, Size: parcel.Size})
	}
	seed := New("seed", pass, "", nil, nil)
	_, err := seed.Open(t.Context(), parcel)
	require.NoError(t, err)
	time.AfterFunc(answerTime*5/2, func() { seed.Serve(l) })
	got, err := fetch(pass)
	require.NoError(t, err)
	assert.Equal(t, "job", string(got))
	_, err = fetch("of-another-job")
	assert.ErrorContains(t, err, l.Addr().String()+": EOF")
}

func TestAStrangerIsNeitherReadNorAnswered(t *testing.T) {
	l := listen(t)
	go New("host", pass, os.Args[0], nil, nil).Serve(l)
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", l.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	_, err := dial().Write(make([]byte, 32<<20))
	assert.Error(t, err)

	conn := dial()
	fmt.Fprintln(conn, "guess", askProgram)
	answer, _ := io.ReadAll(conn)
	assert.Empty(t, answer)
}
