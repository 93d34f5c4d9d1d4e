package main

import (
	"errors"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch/wrap"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "stop",
		Short: `End the cache that "treecache start" began, and print its report`,
		Args:  takes(0),
		RunE: func(*cobra.Command, []string) error {
			cache, ok := wrap.Running()
			if !ok {
				return errors.New(`no cache is running for this shell; one is begun with: eval "$(treecache start)"`)
			}
			return cache.StopDaemon()
		},
	})
}
