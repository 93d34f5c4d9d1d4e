package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/root/memory"
)

func init() {
	var forget bool
	c := &cobra.Command{
		Use:   "memory [--clear]",
		Short: "List or clear what earlier launches have left for later ones",
		Long: `Each launch remembers what it read of its software, so that the next only has to
check it. Memories are kept in $` + memory.Variable + `, or else in treecache under your
cache directory. They take at most 4 GiB, and are safe to clear at any time.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return listMemories(forget) },
	}
	c.Flags().BoolVar(&forget, "clear", false, "remove them all")
	rootCommand.AddCommand(c)
}

func listMemories(forget bool) error {
	dir, err := memory.Dir()
	if err != nil {
		return fmt.Errorf("%w; set %s", err, memory.Variable)
	}
	all, err := memory.List(dir)
	if err != nil {
		return err
	}
	var total int64
	for _, m := range slices.Backward(all) {
		if total += m.Stored; forget {
			err = errors.Join(err, memory.Remove(m.File))
			continue
		}
		fmt.Printf("%s, last used %s: ", humanize.IBytes(uint64(m.Stored)), humanize.Time(m.Used))
		if dirs, files, bytes, err := memory.Contents(m.File); err != nil {
			fmt.Println("unfinished or damaged")
		} else {
			fmt.Printf("%d files (%s) of %q\n", files, humanize.IBytes(uint64(bytes)), dirs)
		}
	}
	if err != nil {
		return err
	}
	verb := "kept in"
	if forget {
		verb = "cleared from"
	}
	fmt.Printf("%s %s %q\n", humanize.IBytes(uint64(total)), verb, dir)
	return nil
}
