package loader

import (
	"bytes"
	"debug/elf"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/testbed/loadertest"
)

func segment(flags elf.ProgFlag, off, size uint64) elf.Prog64 {
	return elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(flags), Off: off, Filesz: size}
}

func TestLargeCodeAndConstantsAreNotTouchedWhole(t *testing.T) {
	const mib = 1 << 20
	file := loadertest.Library("$ORIGIN/../lib:/opt/lib", []string{"liba.so", "libb.so.1"},
		segment(elf.PF_R|elf.PF_X, 1*mib, 100*mib), segment(elf.PF_R, 101*mib, 2*mib), segment(elf.PF_R|elf.PF_W, 103*mib, 9*mib))
	assert.Equal(t, Plan{
		Touched:  []trace.Range{{Length: int64(len(file))}, {Offset: 101 * mib, Length: 2 * mib}, {Offset: 103 * mib, Length: 9 * mib}},
		Needed:   []string{"liba.so", "libb.so.1"},
		Searched: []string{"$ORIGIN/../lib", "/opt/lib"},
	}, PlanFor(bytes.NewReader(file)))
}

func TestARealProgramNeedsWhatItsSectionsSay(t *testing.T) {
	shell, err := os.ReadFile("/bin/sh")
	require.NoError(t, err)
	parsed, err := elf.NewFile(bytes.NewReader(shell))
	require.NoError(t, err)
	needed, err := parsed.ImportedLibraries()
	require.NoError(t, err)
	assert.Equal(t, needed, PlanFor(bytes.NewReader(shell)).Needed)
}

func FuzzAnyBytesGiveABoundedPlan(f *testing.F) {
	f.Add([]byte("#!/bin/sh"))
	f.Add(loadertest.Library("$ORIGIN", []string{"liba.so"}, segment(elf.PF_W, 1<<63, 1<<63)))
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, r := range PlanFor(bytes.NewReader(file)).Touched {
			assert.True(t, r.Offset >= 0 && r.Length >= 0 && r.Length <= longestTouched && r.Offset+r.Length >= 0, r)
		}
	})
}
