package main

import (
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/attach/site"
	"kestrel.example/treecache/internal/owned"
)

func init() {
	var once bool
	c := &cobra.Command{
		Use:   "view [--once]",
		Short: "Show shared storage under /treecache, for all but jobs that have the node to themselves",
		Long: `Mount the storage that ` + site.ConfigFile + ` lists under /treecache, and make
later mounts there read-only too. The view stays when this ends;
"umount --lazy /treecache" removes it. Also make a directory in
` + owned.SiteBases + ` for each user who launches with another prefix.`,
		Example: `  systemctl enable --now treecache-view`,
		Args:    takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			config, err := site.ReadConfig(site.ConfigFile)
			switch {
			case err != nil:
				return err
			case once:
				return site.MountView(config)
			}
			if err := site.ServeBases(); err != nil {
				notify("users cannot ask for the directories of their prefixes: %v", err) // the view must be served anyway
			}
			return site.ServeView(c.Context(), config)
		},
	}
	c.Flags().BoolVar(&once, "once", false, "mount the view and exit")
	siteCommand.AddCommand(c)
}
