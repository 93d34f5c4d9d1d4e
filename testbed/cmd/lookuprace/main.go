// Command lookuprace times one rank of the full stack workload on three ways to
// answer its lookups. Run it as root: unshare -m lookuprace fuse|overlay|image BYTES
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount"
	"kestrel.example/treecache/internal/view"
	"kestrel.example/treecache/testbed/seeded"
	"kestrel.example/treecache/testbed/workload"
)

const data, skeleton = "/mnt/data", "/mnt/skeleton"

type node struct {
	entry    item.Entry
	children map[string]*node
	listing  item.Listing
	content  seeded.Content
}

func (n *node) Entry() item.Entry                          { return n.entry }
func (n *node) List(context.Context) (item.Listing, error) { return n.listing, nil }
func (n *node) Prefetch(_, _ int64)                        {}

func (n *node) Lookup(_ context.Context, name string) (view.Node, error) {
	if child, ok := n.children[name]; ok {
		return child, nil
	}
	return nil, item.ErrMissing
}

func (n *node) ReadAt(_ context.Context, p []byte, off int64) error {
	_, err := n.content.ReadAt(p, off)
	return err
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if os.Args[1] == mount.AttachCommand {
		must(mount.Attach(os.Args[2]))
		return
	}
	bytes, err := strconv.ParseFloat(os.Args[2], 64)
	must(err)
	spec, err := workload.New(workload.Stack, workload.Options{Size: "full", Misses: 10, Epochs: 1, Bytes: int64(bytes)})
	must(err)
	if os.Args[1] == "rank" {
		start := time.Now()
		result := spec.Run(0, data)
		fmt.Printf("rank %.2f s, %d bad answers\n", time.Since(start).Seconds(), result.Wrong+result.Errors)
		return
	}
	tree, err := seeded.New(spec.Tree)
	must(err)
	root := viewOf(tree)
	must(unix.Mount("race", "/mnt", "tmpfs", 0, ""))
	must(os.Mkdir(data, 0o755))

	start, options := time.Now(), mount.Options{Dir: data, Counters: &mount.Counters{}}
	_, err = mount.Serve(root, options)
	must(err)
	switch os.Args[1] {
	case "overlay":
		overlay(tree)
	case "image":
		must(mount.Cover(context.Background(), root, "", options))
	}
	fmt.Printf("%s: set-up %.2f s, ", os.Args[1], time.Since(start).Seconds())
	rank := exec.Command("/proc/self/exe", "rank", os.Args[2])
	rank.Env, rank.Stdout = workload.Environment, os.Stdout
	must(rank.Run())
}

func viewOf(tree *seeded.Tree) *node {
	all := map[string]*node{}
	add := func(p string, n *node) {
		n.entry.Ino, n.entry.Nlink, n.children, all[p] = uint64(len(all)+1), 1, map[string]*node{}, n
		if dir := all[path.Dir(p)]; p != "." {
			dir.children[path.Base(p)] = n
			dir.listing = append(dir.listing, item.Name{Name: path.Base(p), Ino: n.entry.Ino, Type: uint8(n.entry.Mode >> 12)})
		}
	}
	for _, dir := range tree.Dirs {
		add(dir, &node{entry: item.Entry{Mode: unix.S_IFDIR | 0o755}})
	}
	for _, f := range tree.All() {
		add(f.Path, &node{entry: item.Entry{Mode: unix.S_IFREG | 0o644, Size: f.Size}, content: f.Content})
	}
	for _, n := range all {
		slices.SortFunc(n.listing, func(a, b item.Name) int { return strings.Compare(a.Name, b.Name) })
	}
	return all["."]
}

// overlay builds a skeleton of empty files, and mounts it over its data-only layer.
func overlay(tree *seeded.Tree) {
	for _, dir := range tree.Dirs {
		must(os.Mkdir(path.Join(skeleton, dir), 0o755))
	}
	for _, f := range tree.All() {
		p := path.Join(skeleton, f.Path)
		fd, err := unix.Open(p, unix.O_CREAT|unix.O_WRONLY, 0o644)
		must(err)
		must(unix.Ftruncate(fd, f.Size))
		must(unix.Fsetxattr(fd, "user.overlay.metacopy", nil, 0))
		must(unix.Fsetxattr(fd, "user.overlay.redirect", []byte("/"+f.Path), 0))
		must(unix.Utimes(p, nil))
		must(unix.Close(fd))
	}
	must(exec.Command("mount", "-t", "overlay", "-o", "ro,userxattr,lowerdir="+skeleton+"::"+data, "race", data).Run())
}
