package main

import (
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/attach/site"
)

func init() {
	var once bool
	c := &cobra.Command{
		Use:   "view [--once]",
		Short: "Show shared storage under /treecache, for all but jobs that have the node to themselves",
		Long: `Mount the storage that ` + site.ConfigFile + ` lists under /treecache, and make
later mounts there read-only too. The view stays when this ends;
"umount --lazy /treecache" removes it.`,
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
			return site.ServeView(c.Context(), config)
		},
	}
	c.Flags().BoolVar(&once, "once", false, "mount the view and exit")
	siteCommand.AddCommand(c)
}
