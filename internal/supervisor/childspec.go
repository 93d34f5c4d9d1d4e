package supervisor

import (
	"encoding/gob"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// A childSpec is a job.Spec in the form that is quickest for a node's processes to read, since each does so before ranks
// can start. It is not compressed as a job file is, and has an element for each machine and not for each node.
type childSpec struct {
	// Spec has no Nodes. They are those of Runs, and so many in all.
	Spec  job.Spec
	Runs  []portRun
	Nodes int
}

// A portRun is some nodes on consecutive ports of one host.
type portRun struct {
	Host         string
	First, Count int
}

// encodeForChildren returns a file in memory that all children can share.
func encodeForChildren(spec *job.Spec) (*os.File, error) {
	s := childSpec{Spec: *spec, Nodes: len(spec.Nodes)}
	s.Spec.Nodes = nil
	for i, a := range spec.Nodes {
		if i == 0 || spec.Nodes[i-1] != (job.Address{Host: a.Host, Port: a.Port - 1}) {
			s.Runs = append(s.Runs, portRun{Host: a.Host, First: a.Port})
		}
		s.Runs[len(s.Runs)-1].Count++
	}
	fd, err := unix.MemfdCreate("spec", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	encoded := os.NewFile(uintptr(fd), "spec")
	return encoded, gob.NewEncoder(encoded).Encode(&s)
}

// decodeInChild closes encoded.
func decodeInChild(encoded *os.File) (*job.Spec, error) {
	defer encoded.Close()
	var s childSpec
	if err := gob.NewDecoder(io.NewSectionReader(encoded, 0, math.MaxInt64)).Decode(&s); err != nil {
		return nil, err
	}
	spec := s.Spec
	spec.Nodes = make([]job.Address, 0, s.Nodes)
	for _, run := range s.Runs {
		for i := range run.Count {
			spec.Nodes = append(spec.Nodes, job.Address{Host: run.Host, Port: run.First + i})
		}
	}
	return &spec, nil
}
