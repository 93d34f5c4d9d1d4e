package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/site/helper"
)

// applySiteDefaults sets those of helper.DefaultFlags that c was not given: --tmp-dir from
// TREECACHE_TMP_DIR and so on, or else from the centre's configuration.
func applySiteDefaults(c *cobra.Command) error {
	open := slices.DeleteFunc(slices.Clone(helper.DefaultFlags), func(name string) bool {
		return c.Flags().Lookup(name) == nil || c.Flags().Changed(name)
	})
	if len(open) == 0 {
		return nil
	}
	config, err := helper.ReadConfig(helper.ConfigFile)
	if err = cmp.Or(err, checkDefaults(config.Defaults)); err == nil {
		for _, d := range config.Defaults {
			if slices.Contains(open, d.Flag) {
				_ = c.Flag(d.Flag).Value.Set(d.Value) // it has been checked
			}
		}
	} else if !errors.Is(err, fs.ErrNotExist) && c.Name() != "doctor" { // which reports it
		return err
	}
	for _, name := range open {
		variable := "TREECACHE_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		if value := os.Getenv(variable); value != "" {
			if err := c.Flag(name).Value.Set(value); err != nil {
				return fmt.Errorf("%s=%q is no value for --%s: %w", variable, value, name, err)
			}
		}
	}
	return nil
}

// unflaggedLaunch returns the flags of a launch that has been given none, and the command that they belong to.
func unflaggedLaunch() (*launchFlags, *cobra.Command) {
	f, c := new(launchFlags), new(cobra.Command)
	f.register(c)
	readAsTyped(c)
	return f, c
}

// checkDefaults names the line of the first that a launch would refuse.
func checkDefaults(defaults []helper.Default) error {
	f, c := unflaggedLaunch()
	for _, d := range defaults {
		if err := cmp.Or(c.Flag(d.Flag).Value.Set(d.Value), f.check(), f.checkPacksDir(), f.CheckTuning()); err != nil {
			return fmt.Errorf("%s, line %d: %w", helper.ConfigFile, d.Line, err)
		}
	}
	return nil
}
