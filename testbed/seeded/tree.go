package seeded

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"path"
	"sort"
	"strconv"
	"strings"
)

// A shape holds what differs between kinds of tree.
type shape struct {
	filesPerDir int
	// sizeSpread and dirSpread are the sigmas of the log-normal distributions of
	// file sizes and of files in a directory.
	sizeSpread, dirSpread float64
	suffixes              []string
	// compiled says that every fourth directory is the __pycache__ of the one before it.
	compiled bool
}

var shapes = map[Kind]shape{
	Stack: {16, 2.4, 1.2, []string{".py", ".py", ".h", ".h", ".so", ".so", ".json", ".txt"}, true},
	Input: {1000, 0.05, 0, []string{".bin"}, false},
	Wide:  {100, 0.5, 0.5, []string{".txt"}, false},
}

var words = strings.Fields(`core util linalg sparse io nn optim stats signal compat testing backend
	cuda include lib ops data parser random special tools fft graph kernel`)

const (
	deepest        = 7
	compiledDir    = "__pycache__"
	compiledSuffix = ".cpython-312.pyc"
)

// A Tree is the names and sizes of a Spec. It takes 8 bytes a file, and is safe
// for concurrent use. Its paths are relative to its top, which is ".".
type Tree struct {
	Spec
	// Dirs lists the directories, the top first and parents before children.
	Dirs []string

	shape shape
	// firstFile[d] is the number of the first file in Dirs[d] or later.
	firstFile []int64
	// firstByte[i] is the sum of the sizes of the files before number i.
	firstByte []int64
}

// New lays out the tree that spec describes.
func New(spec Spec) (*Tree, error) {
	shape, ok := shapes[spec.Kind]
	if !ok {
		return nil, unknownKind(spec.Kind)
	}
	if spec.Files < 1 || spec.Bytes < 0 {
		return nil, fmt.Errorf("a tree cannot have %d files and %d bytes", spec.Files, spec.Bytes)
	}
	rng := rand.New(rand.NewPCG(spec.Seed, uint64(spec.Files)))
	t := &Tree{Spec: spec, shape: shape, Dirs: []string{"."}}
	for d := 1; d < spec.Files/shape.filesPerDir; d++ {
		if t.isCompiled(d) {
			t.Dirs = append(t.Dirs, path.Join(t.Dirs[d-1], compiledDir))
			continue
		}
		parent := t.Dirs[rng.IntN(d)]
		for strings.Count(parent, "/") >= deepest-1 || path.Base(parent) == compiledDir {
			parent = t.Dirs[rng.IntN(d)]
		}
		t.Dirs = append(t.Dirs, path.Join(parent, words[rng.IntN(len(words))]+strconv.Itoa(d)))
	}
	t.firstFile = divide(int64(spec.Files), len(t.Dirs), shape.dirSpread, rng)
	t.firstByte = divide(spec.Bytes, spec.Files, shape.sizeSpread, rng)
	return t, nil
}

// divide cuts total into n log-normal shares and returns the n+1 cut points. The
// shares are evenly spaced quantiles in random order, so every seed has the same skew.
func divide(total int64, n int, sigma float64, rng *rand.Rand) []int64 {
	weights := make([]int64, n+1)
	for i := range n {
		z := math.Sqrt2 * math.Erfinv(float64(2*i+1)/float64(n)-1)
		weights[i+1] = int64(math.Exp(sigma*z) * (1 << 16))
	}
	rng.Shuffle(n, func(i, j int) { weights[i+1], weights[j+1] = weights[j+1], weights[i+1] })
	for i := range n {
		weights[i+1] += weights[i]
	}
	sum := float64(weights[n])
	for i, w := range weights {
		weights[i] = int64(float64(w) / sum * float64(total))
	}
	return weights
}

// File returns file number i, for 0 <= i < t.Files. A directory's files have
// consecutive numbers.
func (t *Tree) File(i int) File {
	id := t.id(i)
	dir := sort.Search(len(t.Dirs), func(d int) bool { return t.firstFile[d+1] > int64(i) })
	suffix := t.shape.suffixes[id>>32%uint64(len(t.shape.suffixes))]
	if t.isCompiled(dir) {
		suffix = compiledSuffix
	}
	name := words[id%uint64(len(words))] + "_" + strconv.Itoa(i) + suffix
	return File{
		Path:    t.join(dir, name),
		Content: Content{ID: id, Size: t.firstByte[i+1] - t.firstByte[i], Compressible: t.Kind != Input},
	}
}

// All yields every file with its number, in order.
func (t *Tree) All() iter.Seq2[int, File] {
	return func(yield func(int, File) bool) {
		for i := range t.Files {
			if !yield(i, t.File(i)) {
				return
			}
		}
	}
}

// Missing returns the k-th path that a search for file i tries in vain. It names
// nothing, lies in a directory that exists, and differs for each i and k.
func (t *Tree) Missing(i, k int) string {
	dir := mix(t.id(i)+uint64(k)) % uint64(len(t.Dirs))
	return t.join(int(dir), "absent_"+strconv.Itoa(i)+"_"+strconv.Itoa(k)+".so")
}

func (t *Tree) isCompiled(dir int) bool { return t.shape.compiled && dir%4 == 2 }

func (t *Tree) id(i int) uint64 { return mix(mix(t.Seed+uint64(t.Kind[0])<<56) + uint64(i)) }

func (t *Tree) join(dir int, name string) string {
	if dir == 0 {
		return name
	}
	return t.Dirs[dir] + "/" + name
}

// A File is one regular file of a tree.
type File struct {
	Path string
	Content
}

// Target returns the target of the file's symlink, which has the same path below ViewDir.
func (f File) Target() string { return strings.Repeat("../", 1+strings.Count(f.Path, "/")) + f.Path }
