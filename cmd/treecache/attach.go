package main

import (
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/mount"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:    mount.AttachCommand + " DIR",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE:   func(_ *cobra.Command, args []string) error { return mount.Attach(args[0]) },
	})
}
