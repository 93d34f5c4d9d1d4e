package launch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMarksAreFilledIn(t *testing.T) {
	c := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, InPlace: true}
	argv, err := c.Command(strings.Fields("aprun -n 2 {treecache-exec} python --in={treecache}/x"), t.Errorf)
	require.NoError(t, err)
	assert.Equal(t, "aprun -n 2 "+strings.Join(c.lateExec(), " ")+" --dir /d -- python --in=/d/0/mnt/x", strings.Join(argv, " "))
	assert.Contains(t, strings.Join(argv, " "), " /d/bin/treecache --dir /d -- python ")

	t.Setenv("PYTHONPATH", "{treecache}/a:{treecache}/b")
	assert.Contains(t, c.Environ(nil), "PYTHONPATH=/d/0/mnt/a:/d/0/mnt/b")
}

func TestRanksThatCannotBeWrappedNeverMissInPlaceSilently(t *testing.T) {
	command := strings.Fields("srun --multi-prog ranks.conf")
	argv, err := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true}.Command(command, t.Errorf)
	require.NoError(t, err)
	assert.Equal(t, command, argv)

	var caveat string
	_, err = Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, Partial: true}.Command(command, func(format string, args ...any) { caveat = fmt.Sprintf(format, args...) })
	require.NoError(t, err)
	assert.Contains(t, caveat, ExecMark)

	_, err = Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, InPlace: true}.Command(command, t.Errorf)
	assert.ErrorContains(t, err, ExecMark)
}

func TestAShellReadsQuotedWordsAsTheyWere(t *testing.T) {
	ssh := remoteShell{"sh", "-c", `exec sh -c "$1"`} // it takes a host, and then one command line
	out, err := ssh.command(t.Context(), "elsewhere", []string{"printf", "[%s]", "it's", "$HOME `x`", "", "a\nb"}).Output()
	require.NoError(t, err)
	assert.Equal(t, "[it's][$HOME `x`][][a\nb]", string(out))
}

func TestTheLaunchersOwnSearchIsNeverLeftToTheWrapper(t *testing.T) {
	c, command := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true}, strings.Fields("mpirun --path /new solver")
	argv, err := c.Command(command, t.Errorf)
	require.NoError(t, err)
	assert.Equal(t, command, argv)

	_, err = c.Command(strings.Fields("mpirun --path /new {treecache-exec} solver"), t.Errorf)
	assert.ErrorContains(t, err, "whole path")
}
