// Package wrap is how commands use a cache that is running.
//
// A [Cache] describes one. It travels in a variable, by which each later step finds it ([Running]).
// [Cache.Command] rewrites the user's command line so that each rank starts through `treecache exec`, and shims do the same for a script's.
package wrap
