package main

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// readAsTyped has the durations and numbers of c and its subcommands read as people mean them.
func readAsTyped(c *cobra.Command) {
	c.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "duration":
			flag.Value = durationFlag{flag.Value}
		case "int":
			flag.Value = decimalFlag{flag.Value}
		}
	})
	for _, sub := range c.Commands() {
		readAsTyped(sub)
	}
}

// A decimalFlag takes 0500 for 500, where Go would read it as octal.
type decimalFlag struct{ pflag.Value }

var leadingZeros = regexp.MustCompile(`^([-+]?)0+(\d)`)

func (d decimalFlag) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

// A durationFlag takes Go's durations, and also bare seconds, days as in 7d, and Slurm's MM:SS and [D-]HH:MM:SS.
type durationFlag struct{ pflag.Value }

var (
	bareSeconds = regexp.MustCompile(`^[\d.]+$`)
	wholeDays   = regexp.MustCompile(`^(\d{1,6})d$`)
	clockTime   = regexp.MustCompile(`^(?:(?:(\d{1,6})-)?(\d+):)?(\d+):(\d+)$`)
)

func (d durationFlag) Set(text string) error {
	inHours := func(days string) string {
		n, _ := strconv.Atoi(days) // or there are none
		return strconv.Itoa(24*n) + "h"
	}
	if strings.Contains(strings.ReplaceAll(text, "MS", ""), "M") {
		return errors.New("a capital M could mean months or minutes: write days as in 180d, or minutes as in 6m")
	}
	text = strings.ToLower(strings.Join(strings.Fields(text), ""))
	if t := clockTime.FindStringSubmatch(text); t != nil {
		text = inHours(t[1]) + "0" + t[2] + "h" + t[3] + "m" + t[4] + "s"
	} else if days := wholeDays.FindStringSubmatch(text); days != nil {
		text = inHours(days[1])
	} else if bareSeconds.MatchString(text) {
		text += "s"
	}
	return d.Value.Set(text)
}
