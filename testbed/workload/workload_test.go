package workload

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/seeded"
)

const (
	testFiles = 48
	testBytes = 6 << 20
)

func onDisk(t *testing.T, name Name) (Spec, *seeded.Tree, string) {
	spec, err := New(name, Options{Size: "small", Seed: 1, Files: testFiles, Bytes: testBytes, InputFiles: 3, InputBytes: testBytes / 2, Misses: 10, Epochs: 1})
	require.NoError(t, err)
	tree, err := seeded.New(spec.Tree)
	require.NoError(t, err)
	dir := t.TempDir()
	for _, step := range spec.Steps() {
		require.NoError(t, step.WriteTree(filepath.Join(dir, string(step.Tree.Kind))))
	}
	return spec, tree, filepath.Join(dir, string(spec.Tree.Kind))
}

func TestAWholeLaunchReadsItsStackAndThenItsInput(t *testing.T) {
	spec, _, top := onDisk(t, Launch)
	assert.EqualValues(t, testBytes+testBytes/2, spec.Run(0, top).Bytes)

	spec.Name, spec.Ranks = LaunchParts, 2
	both := spec.Run(0, top)
	both.Add(spec.Run(1, top))
	assert.EqualValues(t, 2*testBytes+testBytes/2, both.Bytes, "each reads all of the stack, and its part of the input")
	assert.NotZero(t, both.Loaded)
}

func TestEveryWorkloadPassesOnPlainDisk(t *testing.T) {
	for name := range usualTree {
		spec, _, top := onDisk(t, name)
		result := spec.Run(0, top)
		assert.Zero(t, result.Wrong+result.Errors, "%s: %+v", name, result)
		assert.Positive(t, result.SlowestCall, name)
	}
}

func TestEachShuffledEpochChecksEveryByte(t *testing.T) {
	spec, _, top := onDisk(t, Input)
	spec.Epochs, spec.Shuffle = 3, true
	assert.EqualValues(t, 3*testBytes, spec.Run(5, top).Bytes)
	assert.NotEqual(t, slices.Collect(spec.picks(5, 0)), slices.Collect(spec.picks(5, 1)))
	assert.NotEqual(t, slices.Collect(spec.picks(5, 0)), slices.Collect(spec.picks(6, 0)))
}

func TestReorderedRanksShareANewOrderOfEveryFile(t *testing.T) {
	spec, err := New(Stack, Options{Size: "small", Files: 1001, Epochs: 1, Reorder: true})
	require.NoError(t, err)
	order := slices.Collect(spec.picks(0, 0))
	assert.Equal(t, order, slices.Collect(spec.picks(1, 0)))
	assert.False(t, slices.IsSorted(order))
	spec.Reorder = false
	assert.ElementsMatch(t, order, slices.Collect(spec.picks(0, 0)))
}

func TestShardsTogetherHoldEveryByteOnceAnEpoch(t *testing.T) {
	for _, name := range []Name{Parts, Samples} {
		spec, _, top := onDisk(t, name)
		spec.Epochs, spec.Ranks = 2, 7
		var all Result
		for rank := range spec.Ranks {
			all.Add(spec.Run(rank, top))
		}
		assert.EqualValues(t, 2*testBytes, all.Bytes, name)
		assert.Zero(t, all.Wrong+all.Errors, name)
	}
}

func TestPlantedDamageIsAWrongAnswer(t *testing.T) {
	edit := func(change func([]byte) []byte) func(file, absent string) error {
		return func(file, _ string) error {
			data, err := os.ReadFile(file)
			if err != nil {
				return err
			}
			return os.WriteFile(file, change(data), 0o644)
		}
	}
	flip := edit(func(b []byte) []byte { b[len(b)-1] ^= 1; return b })
	cut := edit(func(b []byte) []byte { return b[:len(b)-1] })
	remove := func(file, _ string) error { return os.Remove(file) }
	plant := func(_, absent string) error { return os.WriteFile(absent, nil, 0o644) }
	for _, c := range []struct {
		what   string
		name   Name
		damage func(file, absent string) error
	}{
		{"flipped bit", Stack, flip},
		{"flipped bit", Mmap, flip},
		{"flipped bit", Memcpy, flip},
		{"short file", Input, cut},
		{"short file", Walk, cut},
		{"long file", Stack, edit(func(b []byte) []byte { return append(b, 0) })},
		{"false miss", Stack, remove},
		{"false miss", Walk, remove},
		{"false hit", Mixed, plant},
		{"false hit", Walk, plant},
	} {
		spec, tree, top := onDisk(t, c.name)
		require.NoError(t, c.damage(filepath.Join(top, tree.File(0).Path), filepath.Join(top, tree.Missing(0, 9))))
		result := spec.Run(0, top)
		assert.Equal(t, 1, result.Wrong, "%s in %s", c.what, c.name)
		assert.Zero(t, result.Errors, "%s in %s", c.what, c.name)
	}
}

func TestAnExplicitErrorIsNotAWrongAnswer(t *testing.T) {
	spec, tree, top := onDisk(t, Stack)
	loop := filepath.Join(top, tree.Missing(3, 0))
	require.NoError(t, os.Symlink(loop, loop))
	result := spec.Run(0, top)
	assert.Zero(t, result.Wrong)
	assert.Equal(t, 1, result.Errors)
}

func TestMixedRanksShareAFewFilesAndDifferInTheRest(t *testing.T) {
	spec, err := New(Mixed, Options{Size: "small", Epochs: 1})
	require.NoError(t, err)
	const ranks = 40
	readers := make([]int, spec.Tree.Files)
	for rank := range ranks {
		for i := range spec.picks(rank, 0) {
			readers[i]++
		}
	}
	slices.Sort(readers)
	assert.Equal(t, ranks, readers[len(readers)-1])
	assert.Less(t, readers[len(readers)/2], ranks/8)
}

func TestDemandCountsALookupReadsAndAValidationForEachFile(t *testing.T) {
	spec, err := New(Input, Options{Size: "small", Files: 1, Bytes: 5<<20 + 1, Epochs: 1})
	require.NoError(t, err)
	demand, err := spec.Demand(25, 4)
	require.NoError(t, err)
	const directory, file, size = 1 + 1, 1 + 6 + 1, 5<<20 + 1
	assert.Equal(t, Demand{Ops: directory + file, Packed: 5, Remembered: directory + file, Bytes: size, Sent: size, Received: size}, demand)

	spec.Name = Parts
	demand, err = spec.Demand(25, 4)
	require.NoError(t, err)
	assert.EqualValues(t, size/25, demand.Received)
}
