package main

import (
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/site/helper"
	"kestrel.example/treecache/internal/sys/owned"
)

func init() {
	var once bool
	c := &cobra.Command{
		Use:   "view [--once]",
		Short: "Show shared storage under /treecache, for all but jobs that have the node to themselves",
		Long: `Mount the storage that ` + helper.ConfigFile + ` lists under /treecache, and make
later mounts there read-only too. The view stays when this ends;
"umount --lazy /treecache" removes it. Also make a directory in
` + owned.SiteBases + ` for each user who launches with another prefix.`,
		Example: `  systemctl enable --now treecache-view`,
		Args:    takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			config, err := helper.ReadConfig(helper.ConfigFile)
			switch {
			case err != nil:
				return err
			case once:
				return helper.MountView(config)
			}
			if err := helper.ServeBases(); err != nil {
				notify("users cannot ask for the directories of their prefixes: %v", err) // the view must be served anyway
			}
			return helper.ServeView(c.Context(), config)
		},
	}
	c.Flags().BoolVar(&once, "once", false, "mount the view and exit")
	siteCommand.AddCommand(c)
}
