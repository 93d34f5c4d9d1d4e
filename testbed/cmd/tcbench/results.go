package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/testbed/bench"
)

func drawCommand() *cobra.Command {
	return rowCommand("draw", "Print a picture of a launch over time, as SVG", func(r bench.Report) error {
		picture, err := r.Draw()
		fmt.Print(picture)
		return err
	})
}

func phasesCommand() *cobra.Command {
	return rowCommand("phases", "Print where a launch's time went, as Markdown", func(r bench.Report) error { return r.WritePhases(os.Stdout) })
}

// rowCommand returns a command that shows one row of a file of results.
func rowCommand(name, short string, show func(bench.Report) error) *cobra.Command {
	var row int
	c := &cobra.Command{
		Use:     name + " FILE",
		Short:   short + ", from the file that --json wrote",
		Example: "  tcbench " + name + " results.json --row 2",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			reports, err := readReports(args[0])
			if err != nil {
				return err
			}
			if row == 0 {
				row = len(reports)
			}
			if row < 1 || row > len(reports) {
				return fmt.Errorf("%q has %d rows, and no row %d", args[0], len(reports), row)
			}
			return show(reports[row-1])
		},
	}
	c.Flags().IntVar(&row, "row", 0, "the row of the table, counted from 1 (default the last)")
	return c
}

func readReports(name string) (reports []bench.Report, err error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for records := json.NewDecoder(file); ; {
		var r bench.Report
		if err := records.Decode(&r); errors.Is(err, io.EOF) {
			return reports, nil
		} else if err != nil {
			return nil, fmt.Errorf("%q is not a file of results: %w", name, err)
		}
		reports = append(reports, r)
	}
}
