package hostlist

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func named(names ...string) (hosts []Host) {
	for _, name := range names {
		hosts = append(hosts, Host{Name: name})
	}
	return hosts
}

func TestListsAreReadAsPeopleAndSchedulersWriteThem(t *testing.T) {
	for name, c := range map[string]struct {
		text string
		want []Host
	}{
		"comments and blanks":  {"# rack 1\n\n  a  # spare\n\tb\n", named("a", "b")},
		"saved on Windows":     {"\uFEFFa\r\nb\r\n", named("a", "b")},
		"one line":             {`a, b;c "d"` + "\u00a0e,", named("a", "b", "c", "d", "e")},
		"Open MPI":             {"a slots=4 max_slots=8\nb slots = 2", named("a", "b")},
		"MPICH":                {"a:4\nb:128", named("a", "b")},
		"PBS":                  {"a.hpc.example\na.hpc.example\nA\nb\nb.hpc.example.", named("a.hpc.example", "b")},
		"Grid Engine":          {"n1 4 all.q@n1 UNDEFINED\nn1 2 long.q@n1 <NULL>\nn2.x 16 all.q@n2.x 0,0:0,1", named("n1", "n2.x")},
		"Slurm, rack and slot": {"c3-12", named("c3-12")},
		"two domains":          {"a.x\na.y", named("a.x", "a.y")},
		"ports":                {"a:9000\na.x:9001\na:9000", []Host{{"a", 9000}, {"a", 9001}}},
		"addresses":            {"10.0.0.1\n10.0.0.2:9000\nfd00::1\n[fd00::2]:9000\n[::1]", []Host{{"10.0.0.1", 0}, {"10.0.0.2", 9000}, {"fd00::1", 0}, {"fd00::2", 9000}, {"::1", 0}}},
		"Slurm":                {"n[08-10,15],login", named("n08", "n09", "n10", "n15", "login")},
		"Slurm, unpadded":      {"n[9-10]-ib", named("n9-ib", "n10-ib")},
		"Slurm, two ranges":    {"r[1-2]n[1,3]", named("r1n1", "r1n3", "r2n1", "r2n3")},
		"a heading":            {"HOSTNAMES\nn1\nn2", named("n1", "n2")},
		"a title":              {"Nodes for my job:\n\nn1 n2", named("n1", "n2")},
		"a title and heading":  {"Rack report\n\nhost\nn1\nn2", named("n1", "n2")},
		"a shell's range":      {"n{08..10}", named("n08", "n09", "n10")},
		"a head node first":    {"login\nn1", named("login", "n1")},
		"a dash in a name":     {"r1-n16 n[01]-n16", named("r1-n16", "n01-n16")},
		"range with a port":    {"n[1-2]:9000", []Host{{"n1", 9000}, {"n2", 9000}}},
	} {
		t.Run(name, func(t *testing.T) {
			got, err := parse(c.text, noneKnown)
			require.NoError(t, err)
			assert.Equal(t, c.want, got)
		})
	}
}

func noneKnown(string) bool { return false }

func TestAMachineIsNeverTakenForAHeading(t *testing.T) {
	known := func(name string) bool { return name == "node" }
	for text, want := range map[string][]Host{
		"master\nnode\nworker": named("master", "node", "worker"),
		"node\nnode2":          named("node", "node2"),
		"master,host,worker":   named("master", "host", "worker"),
		"host\nalpha\nbeta":    named("alpha", "beta"),
	} {
		got, err := parse(text, known)
		require.NoError(t, err, text)
		assert.Equal(t, want, got, text)
	}
	_, err := parse("master\nhost\nworker", known)
	assert.ErrorContains(t, err, `line 1: "master" may be a host, or a title above the heading "host"`)
}

func TestMistakesAreNamedWithTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"# only this":              "no hosts",
		"HOSTNAMES\n":              "no hosts",
		"a\nb:http":                `line 2: "b:http": the port`,
		"n1\nn2 down":              `line 2: "down" may be another host`,
		"node,state\nn1,up\nn2,up": `line 2: "up" may be`,
		"10.0.0.1 n1":              `"n1" may be another host, or say something about "10.0.0.1"`,
		"n01-n16":                  "write n[01-16] for the range",
		"a:70000":                  "the port",
		"a\r\n\r\nb 4":             `line 3: "4" is not a host name`,
		"10.0.0.256":               "not a host name",
		"me@a":                     "not a host name",
		"-oProxyCommand":           "not a host name",
		"n[1-3":                    "not closed",
		"n[3-1]":                   "rising range",
		"n[1-4000000000]":          "more than",
		"r[1-1000]n[1-1000]":       "more than",
		"\xff\xfea\x00\n\x00b":     "UTF-8",
	} {
		_, err := parse(text, noneKnown)
		assert.ErrorContains(t, err, want, "%q", text)
	}
}

func TestADashBetweenNumbersIsNeverSilentlyOneHost(t *testing.T) {
	known := func(name string) bool { return name == "c3-12" }
	assert.ErrorContains(t, checkShortSpans("login\nn01-04", known), `line 2: "n01-04" may be a range or one name: write n[01-04] for the range`)
	assert.Error(t, checkShortSpans("n1-4:9000, n7-9, n1-4", known))
	for _, names := range []string{"c3-12", "c3-13\nc3-14", "c12-3", "n[01]-04", "ip-10-0-1-20"} {
		assert.NoError(t, checkShortSpans(names, known), names)
	}
}

func TestAFileIsNamedInItsErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "my hosts")
	require.NoError(t, os.WriteFile(path, []byte("a\nb!\n"), 0o600))
	_, err := ReadFile(path)
	assert.ErrorContains(t, err, `my hosts": line 2`)
}

func TestAnEndlessFileIsRefused(t *testing.T) {
	_, err := ReadFile("/dev/zero")
	assert.ErrorContains(t, err, "is over 128 MiB")
}
