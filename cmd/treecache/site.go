package main

import "github.com/spf13/cobra"

var siteCommand = &cobra.Command{
	Use:   "site",
	Short: "Run a site installation; the scheduler and systemd call these as the superuser",
}

func init() { rootCommand.AddCommand(siteCommand) }
