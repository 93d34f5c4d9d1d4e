package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// The shell that fetches the program leaves it the pass, and its sources between spaces, in these variables.
const (
	PassVariable    = "TREECACHE_PASS"
	SourcesVariable = "TREECACHE_SOURCES"
)

// fanOut reaches 20,000 hosts from three seeds in five hops.
const fanOut = 8

// A Tree is the addresses of the relays that have children: the seeds', and then those of the first other hosts.
// A host's place counts from the first that is no seed.
type Tree struct {
	Seeds   int
	Sources []string
}

// NewTree returns the tree that leads from seeds to hosts.
func NewTree(seeds, hosts []string) Tree {
	return Tree{len(seeds), slices.Concat(seeds, hosts[:len(hosts)/fanOut])}
}

// For returns as little of t as the host at place needs, and its place in that.
func (t Tree) For(place int) (Tree, int) {
	parent := place / fanOut
	if parent < t.Seeds {
		return Tree{t.Seeds, t.Sources[:t.Seeds]}, place
	}
	few := slices.Clone(t.Sources[:t.Seeds])
	for range fanOut {
		few = append(few, t.Sources[rand.IntN(parent)])
	}
	return Tree{t.Seeds, append(few, t.Sources[parent])}, len(few) * fanOut
}

// Reach returns how many places have their parents among the seeds and the first so many places.
func (t Tree) Reach(places int) int { return (t.Seeds + places) * fanOut }

// SourcesOf returns the relays that the host at place fetches from: its parent, a few that come before that, and the seeds.
func (t Tree) SourcesOf(place int) []string {
	few, _ := t.For(place)
	sources := slices.Clone(few.Sources)
	if len(sources) == t.Seeds {
		return slices.Concat(sources[place%t.Seeds:], sources[:place%t.Seeds])
	}
	slices.Reverse(sources)
	return sources
}

// FetchScript is the commands by which bash, on a host that has nothing of ours yet, saves the program as
// $program. It needs $size, $sha256, $place, and a Tree as $seeds and its arguments. It sets
// SourcesVariable, or calls fail with a reason. It waits by calling pause with a time.
//
// A host asks its parent for a second, as that may be fetching too. Then it asks any that come before its
// parent, or the seeds in turn, so a host that is dead, full or has another port costs its children that second and no more.
// So does one that is busy. A transfer that is cut short is taken up where it ended. Patience is for sources that do not answer.
// The script is one line with no "!", which even a login shell such as tcsh passes on whole.
var FetchScript = strings.Join(strings.Fields(fmt.Sprintf(`
	all=("$@"); parent=$((place / %[1]d < seeds ? place %% seeds : place / %[1]d));
	any() { source=${all[(parent < seeds ? (parent + (turn += 1)) %% seeds : RANDOM %% (parent + 1)) %% ${#all[@]}]}; };
	ask() {
		name=${source%%:*};
		timeout "$2" bash --norc -pc 'exec <>"/dev/tcp/$0/$1" && echo "$%[2]s $2" >&0 && exec cat' "${name//[][]}" "${source##*:}" "$1" 2>/dev/null;
	};
	source=${all[parent]} waited=0 turn=0 have=0 SECONDS=0;
	while :; do
		about=$(ask %[3]s %[6]v); status=$?;
		if [[ $about = {* ]]; then
			[ $have = 0 ] && true >"$program";
			ask "%[4]s $have" %[7]v >>"$program"; ended=$? had=$have have=$(($(wc -c <"$program")));
			if [ $have -lt "$size" ] && [[ $ended = 0 || $ended = 124 ]]; then
				SECONDS=0; [ $have -gt $had ] && continue; pause 0.2;
			else
				[[ $(sha256sum <"$program") = "$sha256"* ]] && break;
				have=0; why=$(head -c "$size" /dev/zero 2>&1 >"$program") || fail "$no_room ${why##*: }";
			fi;
		fi;
		[ $SECONDS -lt %[5]v ] || fail "it cannot fetch treecache from other hosts, such as ${all[0]}; TCP between them must be open (--port)";
		if [ $status = 1 ] && [ $((waited += 1)) -le 20 ]; then pause 0.05; else waited=20; any; pause 0.02; fi;
	done;
	sources=$source; for _ in 1 2 3; do any; sources+=" $source"; done; export %[8]s="$sources ${all[*]:0:seeds}";`,
	fanOut, PassVariable, askAbout, askProgram, patience.Seconds(), answerTime.Seconds(), transferTime.Seconds(), SourcesVariable)), " ")
