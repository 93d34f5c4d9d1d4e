package hostlist

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// MaxHosts is the longest list accepted. It keeps a mistyped range from
// filling memory.
const MaxHosts = 100_000

var errTooMany = fmt.Errorf("more than %d hosts", MaxHosts)

// Expand lists every name in a scheduler's compressed list, such as "a,n[1-2,2]", as often as it is there.
func Expand(list string) (all []string, err error) {
	for _, pattern := range word.FindAllString(list, -1) {
		names, err := expand(pattern)
		if err != nil {
			return nil, err
		}
		all = append(all, names...)
	}
	return all, nil
}

// expand lists the names in one of Slurm's patterns, such as "r[1-2]n[08-10,15]".
func expand(pattern string) ([]string, error) {
	names := []string{""}
	for {
		head, rest, opened := strings.Cut(pattern, "[")
		if !opened {
			return join(names, head, []string{""}), nil
		}
		ranges, tail, closed := strings.Cut(rest, "]")
		if !closed {
			return nil, errors.New("[ is not closed")
		}
		numbers, err := count(ranges)
		if err != nil {
			return nil, err
		}
		if len(names)*len(numbers) > MaxHosts {
			return nil, errTooMany
		}
		names, pattern = join(names, head, numbers), tail
	}
}

// join returns every start, followed by middle, followed by every end.
func join(starts []string, middle string, ends []string) []string {
	names := make([]string, 0, len(starts)*len(ends))
	for _, start := range starts {
		for _, end := range ends {
			names = append(names, start+middle+end)
		}
	}
	return names
}

// count lists the numbers in "08-10,15". A range is padded to the width of its start.
func count(ranges string) ([]string, error) {
	var numbers []string
	for r := range strings.SplitSeq(ranges, ",") {
		from, to, isRange := strings.Cut(r, "-")
		if !isRange {
			to = from
		}
		from, to = strings.TrimSpace(from), strings.TrimSpace(to)
		first, firstErr := strconv.ParseUint(from, 10, 32)
		last, lastErr := strconv.ParseUint(to, 10, 32)
		if firstErr != nil || lastErr != nil || last < first {
			return nil, fmt.Errorf("%q is not a number or a rising range such as 01-16", r)
		}
		if uint64(len(numbers))+last-first >= MaxHosts {
			return nil, errTooMany
		}
		for n := first; n <= last; n++ {
			numbers = append(numbers, fmt.Sprintf("%0*d", len(from), n))
		}
	}
	return numbers, nil
}
