package main

// This file makes the end report's advice to start from a saved snapshot.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"al.essio.dev/pkg/shellescape"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/timed"
)

// adviseSnapshots returns no advice unless saved snapshots would be of much help to the job of r.
func (s *session) adviseSnapshots(ctx context.Context, running runningJob, r status.Report) status.SnapshotAdvice {
	var keys []item.Key
	if r.IsLarge() {
		keys = fetchedBy(ctx, running)
	}
	advice, _ := timed.Call(lookLimit, func() (status.SnapshotAdvice, error) {
		var reasons, saves, flags []string
		environments := s.found.Savable(func(dir string) bool { return r.WhySave(dir, keys) != "" })
		input := s.found.SavableInput(func(dir string) bool { return r.WhySaveInput(dir, keys) != "" })
		for _, dir := range job.Outermost(slices.Concat(environments, input)) {
			why := r.WhySave
			if slices.Contains(input, dir) {
				why = r.WhySaveInput
			}
			if file := s.snapshotFile(dir, flags); file != "" {
				reasons, flags = append(reasons, why(dir, keys)), append(flags, "--snapshot", file)
				saves = append(saves, shellWords(os.Args[0], "snapshot", "save", dir, "--out", file))
			}
		}
		if saves == nil {
			return status.SnapshotAdvice{}, nil
		}
		return status.SnapshotAdvice{Why: strings.Join(reasons, "; "), Save: strings.Join(saves, " && "), Flags: shellWords(flags...)}, nil
	})
	return advice
}

// snapshotFile returns a name, other than those taken, under which dir can be saved and then served. It is "" if there is none.
func (s *session) snapshotFile(dir string, taken []string) string {
	memories, _ := memory.Dir()
	for _, place := range []string{filepath.Dir(dir), s.found.WorkDir, memories} {
		place, err := filepath.EvalSymlinks(place)
		if err != nil || job.Within(place, dir) || !s.found.Shared(place) || unix.Access(place, unix.R_OK|unix.W_OK) != nil {
			continue
		}
		if file := filepath.Join(place, filepath.Base(dir)+".snap"); !slices.Contains(taken, file) && isFreeFor(file, dir) {
			return file
		}
	}
	return ""
}

// isFreeFor reports whether the name file is unused, or is the user's own snapshot of dir.
func isFreeFor(file, dir string) bool {
	store, storeErr := owned.Open(versions.Dir(file))
	if storeErr == nil {
		store.Close()
	}
	if _, err := os.Readlink(file); err != nil {
		return errors.Is(err, fs.ErrNotExist) && (storeErr == nil || errors.Is(storeErr, fs.ErrNotExist))
	}
	_, info, err := describeSnapshot(file)
	return storeErr == nil && err == nil && info.Dir == dir
}

// shellWords quotes words for a shell, on one printable line.
func shellWords(words ...string) string {
	words = slices.Clone(words)
	for i, word := range words {
		words[i] = shellescape.Quote(word)
		if escaped := strconv.Quote(word); !utf8.ValidString(word) || shellescape.StripUnsafe(word) != word {
			words[i] = "$'" + strings.ReplaceAll(escaped[1:len(escaped)-1], "'", `\x27`) + "'"
		}
	}
	return strings.Join(words, " ")
}
