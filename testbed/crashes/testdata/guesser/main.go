// Command guesser panics in a guess.
package main

import "kestrel.example/treecache/internal/prefetch/agenda"

func main() {
	defer agenda.Contain()
	panic("a mistake")
}
