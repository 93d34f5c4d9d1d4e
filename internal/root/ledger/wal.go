package ledger

import (
	"encoding/binary"
	"errors"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrel.example/treecache/internal/item/wire"
)

const (
	walFile    = "ledger.wal"
	walScratch = "ledger.new"
	walHeader  = frameHeader + 8
	// walRoom is reserved for each wal, which can then go on growing on a full disk.
	walRoom = 4 << 20
)

// A wal is the file from which a restarted process resumes its seat. Its first
// frame holds the file's length, which is written last: a write that a kill
// tore lies beyond it and is ignored, while a file that was cut is refused.
// The second frame is the owner and base. The rest are Raft's updates.
type wal struct {
	file file
	size uint64
}

// A saved is the content of a wal.
type saved struct {
	incarnation uint64
	id          identity
	council     uint64 // 0 unless bound
	base        base
	updates     []update
	size        uint64 // of the file that it was read from
}

// An update is Raft's hard state, and entries that replace any from the same index on.
type update struct {
	hard    *pb.HardState
	entries []*pb.Entry
}

func (u update) frame() []byte {
	w := wire.Writer{}.Bytes(marshal(u.hard))
	for _, e := range u.entries {
		w = w.Bytes(marshal(e))
	}
	return appendFrame(nil, w)
}

// createWAL replaces the wal on d in one step.
func createWAL(d disk, s saved) (*wal, error) {
	f, err := d.create(walScratch, walRoom)
	if err != nil {
		return nil, err
	}
	data := appendFrame(nil, wire.Writer{}.Uint(s.incarnation).Uint(s.id).Uint(s.council).Bytes(s.base.encode()))
	for _, u := range s.updates {
		data = append(data, u.frame()...)
	}
	w := &wal{f, walHeader}
	if err = w.append(data); err == nil {
		err = d.rename(walScratch, walFile)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close(), d.remove(walScratch))
	}
	return w, nil
}

func (w *wal) append(frames []byte) error {
	if _, err := w.file.WriteAt(frames, int64(w.size)); err != nil {
		return err
	}
	w.size += uint64(len(frames))
	_, err := w.file.WriteAt(appendFrame(nil, binary.LittleEndian.AppendUint64(nil, w.size)), 0)
	return err
}

func readWAL(d disk, nodes int) (s saved, err error) {
	f, err := d.open(walFile)
	if err != nil {
		return s, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<62))
	if err != nil {
		return s, err
	}
	length, _, ok := cutFrame(data)
	if !ok || len(length) != 8 || binary.LittleEndian.Uint64(length) > uint64(len(data)) {
		return s, errDamaged
	}
	s.size = max(walHeader, binary.LittleEndian.Uint64(length))
	owner, data, ok := cutFrame(data[walHeader:s.size])
	r := wire.NewReader(owner)
	s.incarnation, s.id, s.council = r.Uint(), readIdentity(r, nodes), r.Uint()
	if s.council != 0 {
		s.base, err = readBase(r.Bytes(), nodes)
	} else {
		r.Bytes()
	}
	for err = errors.Join(err, r.Close()); ok && err == nil && len(data) > 0; {
		var payload []byte
		payload, data, ok = cutFrame(data)
		r = wire.NewReader(payload)
		u := update{hard: &pb.HardState{}}
		err = proto.Unmarshal(r.Bytes(), u.hard)
		for err == nil && r.More() {
			e := &pb.Entry{}
			err = proto.Unmarshal(r.Bytes(), e)
			u.entries = append(u.entries, e)
		}
		s.updates = append(s.updates, u)
	}
	if !ok || err != nil {
		return s, errDamaged
	}
	return s, nil
}
