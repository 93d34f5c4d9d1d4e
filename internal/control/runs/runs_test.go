package runs

import (
	"bufio"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

// A judge is its Ending.
type judge func() error

func (judge) Began(job.RunID, bool) error    { return nil }
func (judge) Left(job.RunID)                 {}
func (j judge) Ending(job.RunID, bool) error { return j() }

func TestARunWaitsForItsVerdictWhileItsJudgeLives(t *testing.T) {
	for _, want := range []error{nil, errors.New("a host was lost")} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			go new(Book).serve(theirs, judge(func() error { time.Sleep(3*Patience + time.Second); return want }))
			end, err := signIn(ours, "RUN", false)
			assert.NoError(t, err)
			assert.Equal(t, want, end())
		})
	}
}

func TestARunFailsIfItsJudgeDiesOrFallsSilent(t *testing.T) {
	for _, dies := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			go func() {
				lines := bufio.NewScanner(theirs)
				lines.Scan()
				_, _ = io.WriteString(theirs, signedIn+"\n")
				if lines.Scan(); dies {
					_ = theirs.Close()
				}
			}()
			end, err := signIn(ours, "RUN", false)
			assert.NoError(t, err)
			assert.Equal(t, ErrNoWord, end())
		})
	}
}
