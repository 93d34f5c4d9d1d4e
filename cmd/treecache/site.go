package main

import "github.com/spf13/cobra"

var siteCommand = &cobra.Command{
	Use:   "site",
	Short: "Serve /treecache at a centre; its scheduler and systemd call these as root",
}

func init() { rootCommand.AddCommand(siteCommand) }
