package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAReportFollowsWhatTheJobHasWrittenToItsFile(t *testing.T) {
	t.Parallel()
	const report = `\{\n(?s:.*)\n\}\n`
	for name, c := range map[string]struct{ line, want string }{
		"standard output":  {`$0 run -q --tmp-dir $PWD --report /dev/stdout -- echo rank`, "rank\n" + report},
		"by its own name":  {`$0 local -q --nodes 1 --report out -- echo rank`, "rank\n" + report},
		"other descriptor": {`$0 local -q --nodes 1 --report /dev/fd/7 -- true 7>&1 >/dev/null`, report},
		"an order":         {`$0 local -q --nodes 1 --record /dev/stderr -- cat {treecache}$PWD/empty 2>&1`, `(?s:.*)/empty.*\n(?s:.*)`},
		"stop":             {`eval "$($0 start -q --tmp-dir $PWD --report /dev/stdout)"; $0 stop`, report},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			startProgram(t, "sh", "-ec", `cd $1; : >empty; exec >out; echo before; `+c.line+`; echo after`, treecachePath, dir).wait(t).ok(t)
			assert.Regexp(t, "^before\n"+c.want+"after\n$", readText(t, dir, "out"))
		})
	}
}

func TestStopFailsIfAFileThatWasAskedForCannotBeWritten(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--report", "--record"} {
		r := startProgram(t, "sh", "-ec", `eval "$($0 start -q --tmp-dir $1 $2 /dev/full)"; $0 run -- cat {treecache}/etc/passwd; $0 stop`,
			treecachePath, t.TempDir(), flag).wait(t)
		assert.Equal(t, 1, r.code)
		assert.Regexp(t, flag+": .*no space left", r.stderr)
	}
}
