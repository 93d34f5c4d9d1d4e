package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/job"
)

func init() {
	c := &cobra.Command{
		Use:   "snapshot save|info|verify|diff|prune",
		Short: "Save a directory as one file, which launches read much faster",
		Args:  takes(0),
		RunE:  func(c *cobra.Command, _ []string) error { return c.Help() },
	}
	c.AddCommand(snapshotSaveCommand(), snapshotInfoCommand(), snapshotVerifyCommand(), snapshotDiffCommand(), snapshotPruneCommand())
	rootCommand.AddCommand(c)
}

func snapshotInfoCommand() *cobra.Command {
	var asJSON bool
	c := &cobra.Command{
		Use:   "info FILE",
		Short: "Say what a snapshot holds and how old it is",
		Args:  takes(1),
		RunE: func(c *cobra.Command, args []string) error {
			i, err := image.Summarize(args[0])
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(c.OutOrStdout()).Encode(i)
			}
			order := "none"
			if i.HotBytes > 0 {
				order = bytesInWords(i.HotBytes) + " is prefetched at launch"
			}
			_, err = fmt.Fprintf(c.OutOrStdout(), `directory:  %q
saved:      %s (%s)
entries:    %d, of which %d files
content:    %s, of which %s distinct
stored:     %s
order:      %s
`, i.Dir, i.Instant.Format(time.RFC3339), i.Age(), i.Entries, i.Files,
				bytesInWords(i.Bytes), bytesInWords(i.DistinctBytes), bytesInWords(i.StoredBytes), order)
			return err
		},
	}
	c.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return c
}

func snapshotVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify FILE",
		Short: "Read all of a snapshot and check it for damage",
		Args:  takes(1),
		RunE: func(c *cobra.Command, args []string) error {
			f, err := image.OpenFile(args[0])
			if err != nil {
				return err
			}
			defer f.Close()
			if err := f.Verify(c.Context()); err != nil {
				return err
			}
			i := f.Summary()
			_, err = fmt.Fprintf(c.OutOrStdout(), "%q is intact: %d files, %s\n", i.File, i.Files, bytesInWords(i.Bytes))
			return err
		},
	}
}

func snapshotDiffCommand() *cobra.Command {
	var storage storageFlags
	c := &cobra.Command{
		Use:   "diff FILE",
		Short: "List what has changed on storage since a snapshot was saved",
		Long: `List what has changed on storage since a snapshot was saved.

The exit status is 0 if nothing has, 1 if something has, and 2 if the
comparison failed.`,
		Args: takes(1),
		RunE: func(c *cobra.Command, args []string) error {
			if err := storage.check(c); err != nil {
				return err
			}
			f, err := image.OpenFile(args[0])
			if err != nil {
				return err
			}
			defer f.Close()
			differences, unsaved, err := save.Diff(c.Context(), f, storage.Storage, new(save.Progress))
			if err != nil {
				return err
			}
			for _, d := range differences {
				line := fmt.Sprintf("%-7s %q", d.How, d.Path)
				if d.What != nil {
					line += " (" + strings.Join(d.What, ", ") + ")"
				}
				fmt.Fprintln(c.OutOrStdout(), line)
			}
			reportUnsaved(unsaved)
			switch {
			case len(differences) > 0:
				return exitStatus(1)
			case len(unsaved) > 0:
				notify("the rest of %q matches storage", args[0])
			default:
				notify("%q matches storage", args[0])
			}
			return nil
		},
	}
	storage.register(c)
	return c
}

func snapshotPruneCommand() *cobra.Command {
	var grace time.Duration
	c := &cobra.Command{
		Use:   "prune FILE",
		Short: "Remove a snapshot's earlier versions",
		Long: `Remove a snapshot's earlier versions, and the remains of killed saves.

A job keeps reading the version that it started with, and fails if that is
removed. So --older-than must be at least as long as your longest job.`,
		Args: takes(1),
		RunE: func(c *cobra.Command, args []string) error {
			if grace < 0 {
				return errors.New("--older-than must not be negative")
			}
			file, _ := job.CutSitePrefix(args[0])
			removed, kept, err := versions.Prune(file, grace)
			if err == nil && len(removed)+len(kept) == 0 {
				notify("%q has no earlier versions", args[0])
			}
			for _, s := range removed {
				fmt.Fprintf(c.OutOrStdout(), "removed %q (%s)\n", s.Path, bytesInWords(s.Size))
			}
			for _, s := range kept {
				fmt.Fprintf(c.OutOrStdout(), "kept    %q (%s), replaced %s\n", s.Path, bytesInWords(s.Size), humanize.Time(s.Since))
			}
			return err
		},
	}
	c.Flags().DurationVar(&grace, "older-than", 7*24*time.Hour, "remove only versions that were replaced at least this long ago")
	return c
}

func bytesInWords(n int64) string { return humanize.Bytes(uint64(n)) }
