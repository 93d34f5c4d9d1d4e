package pyc

// A version is what differs between releases of CPython.
type version struct {
	// firstMagic is the lowest number that the release's files begin with.
	firstMagic int
	// numbers and tables count the fields at the start and the end of a code object.
	numbers, tables int
	// unit is the bytes that a jump's argument counts in.
	unit int
	// absolute says that a conditional jump counts from the first instruction.
	absolute bool
	// jumpCache is how many bytes of cache follow a conditional jump.
	jumpCache int
	// importFlags is how many low bits of an import's argument are flags. The lowest says that it is lazy.
	importFlags int
	ops         map[byte]op
}

// An op is a kind of instruction.
type op uint8

const (
	other op = iota
	extendedArg
	loadConst
	loadSmallInt
	loadCommon // a constant that has no place in the module, such as None
	importName
	branch // jumps forward, or not
	skip   // jumps forward
	exit   // returns or raises
)

// versions is in the order of release, from 3.9 to 3.15.
var versions = []version{
	{3420, 6, 1, 1, true, 0, 0, map[byte]op{
		144: extendedArg, 100: loadConst, 108: importName, 114: branch, 115: branch, 121: branch, 110: skip, 83: exit, 130: exit,
	}},
	{3430, 6, 1, 2, true, 0, 0, map[byte]op{
		144: extendedArg, 100: loadConst, 108: importName, 114: branch, 115: branch, 121: branch, 110: skip, 83: exit, 130: exit,
	}},
	{3450, 5, 2, 2, false, 0, 0, map[byte]op{
		144: extendedArg, 100: loadConst, 108: importName, 114: branch, 115: branch, 128: branch, 129: branch,
		110: skip, 83: exit, 130: exit,
	}},
	{3500, 5, 2, 2, false, 0, 0, map[byte]op{
		144: extendedArg, 100: loadConst, 108: importName, 114: branch, 115: branch, 128: branch, 129: branch,
		110: skip, 83: exit, 121: exit, 130: exit,
	}},
	{3550, 5, 2, 2, false, 2, 0, map[byte]op{
		71: extendedArg, 83: loadConst, 75: importName, 97: branch, 98: branch, 99: branch, 100: branch,
		79: skip, 36: exit, 103: exit, 101: exit,
	}},
	{3600, 5, 2, 2, false, 2, 0, map[byte]op{
		69: extendedArg, 82: loadConst, 94: loadSmallInt, 73: importName, 100: branch, 101: branch, 102: branch, 103: branch,
		77: skip, 35: exit, 104: exit,
	}},
	{3650, 5, 2, 2, false, 2, 2, map[byte]op{
		67: extendedArg, 81: loadConst, 93: loadSmallInt, 80: loadCommon, 72: importName, 99: branch, 100: branch, 101: branch, 102: branch,
		76: skip, 33: exit, 103: exit,
	}},
}

// nextMagic is where the release after the last of versions begins.
const nextMagic = 3700

func versionOf(magic int) (found *version) {
	for i := range versions {
		if versions[i].firstMagic <= magic && magic < nextMagic {
			found = &versions[i]
		}
	}
	return found
}
