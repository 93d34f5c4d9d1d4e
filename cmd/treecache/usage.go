package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// This file has what all commands share about their arguments.

func init() {
	rootCommand.PersistentPreRunE = func(c *cobra.Command, _ []string) error {
		if err := checkValuesGiven(c.Flags()); err != nil {
			return err
		}
		c.Flags().Visit(expandHome)
		return applySiteDefaults(c)
	}
	rootCommand.SetFlagErrorFunc(func(c *cobra.Command, err error) error {
		if bad, ok := errors.AsType[*pflag.InvalidValueError](err); ok && bad.GetFlag().Value.Type() == "duration" {
			return fmt.Errorf("--%s takes a time such as 500ms, 90 (seconds), 10m, 00:05:00 or 7d, not %q", bad.GetFlag().Name, bad.GetValue())
		}
		return fmt.Errorf("%w; see `%s --help`", err, c.CommandPath())
	})
}

// takes accepts exactly n arguments.
func takes(n int) cobra.PositionalArgs {
	return func(c *cobra.Command, args []string) error {
		if len(args) > n {
			return fmt.Errorf("unexpected argument %q; the form is: %s", args[n], c.UseLine())
		} else if len(args) < n {
			return fmt.Errorf("an argument is missing; the form is: %s", c.UseLine())
		}
		return nil
	}
}

func needsCommand(c *cobra.Command, args []string) error {
	if len(args) == 0 {
		return fmt.Errorf("no command to run; the form is: %s", c.UseLine())
	}
	return nil
}

// checkValuesGiven catches a flag that has taken the "--" before the command for its value.
func checkValuesGiven(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		if flag.Value.String() == "--" || isList && slices.Contains(list.GetSlice(), "--") {
			kind, _ := pflag.UnquoteUsage(flag)
			err = fmt.Errorf("--%s needs a %s before the --", flag.Name, kind)
		}
	})
	return err
}

// expandHome does what the shell does not for --path=~/env.
func expandHome(flag *pflag.Flag) {
	expand := func(value string) string {
		if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(value+"/", "~/") {
			return home + value[1:]
		}
		return value
	}
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		values := list.GetSlice()
		for i := range values {
			values[i] = expand(values[i])
		}
		_ = list.Replace(values) // any text will do
	} else if flag.Value.Type() == "string" {
		_ = flag.Value.Set(expand(flag.Value.String()))
	}
}
