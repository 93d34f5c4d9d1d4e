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

// fetchProgram has the script save program in file, and returns the sources that it leaves.
func fetchProgram(t *testing.T, program []byte, file string, tree Tree, place int) []string {
	script := `fail() { echo "$1" >&2; exit 1; }; pause() { sleep $1; }; ` + FetchScript + ` echo $` + SourcesVariable
	c := exec.CommandContext(t.Context(), "bash", append([]string{"-c", script, "bash"}, tree.Sources...)...)
	c.Env = append(os.Environ(), PassVariable+"="+pass, "program="+file, fmt.Sprint("size=", len(program)),
		fmt.Sprintf("sha256=%x", sha256.Sum256(program)), fmt.Sprint("place=", place), "seeds=1")
	c.Stderr = os.Stderr
	sources, err := c.Output()
	assert.NoError(t, err)
	got, _ := os.ReadFile(file)
	assert.Equal(t, program, got)
	return strings.Fields(string(sources))
}

// A cuttingListener ends each answer after its first write.
type cuttingListener struct{ net.Listener }

type cutConn struct{ net.Conn }

func (l cuttingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return cutConn{conn}, err
}

func (c cutConn) Write(p []byte) (int, error) {
	defer c.Close()
	return c.Conn.Write(p)
}

func TestATransferThatIsCutShortGoesOnWhereItEnded(t *testing.T) {
	l, file, program := listen(t), filepath.Join(t.TempDir(), "seed"), bytes.Repeat([]byte("program"), 20_000)
	require.NoError(t, os.WriteFile(file, program, 0o600))
	go New("seed", pass, file, nil, nil).Serve(cuttingListener{l})
	fetchProgram(t, program, file+"-copy", NewTree([]string{l.Addr().String()}, nil), 0)
}

func TestAHostSendsOnlyAFewCopiesAtOnce(t *testing.T) {
	r, served := New("seed", pass, os.Args[0], nil, nil), 0
	for range 3 * fanOut {
		ours, theirs := net.Pipe()
		t.Cleanup(func() { _ = ours.Close() })
		go func() {
			defer theirs.Close()
			r.answer(theirs, askProgram+" 0")
		}()
		n, _ := ours.Read(make([]byte, 1))
		served += n
	}
	assert.Equal(t, fanOut, served)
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
			r := New(file, pass, file, nil, fetchProgram(t, program, file, branch, at))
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
