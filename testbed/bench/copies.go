package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel.example/treecache/testbed/bench/swarm"
)

// A stock is a directory that was prepared at the top of storage.
type stock struct {
	Name string
	// Edition differs each time that it is made.
	Edition string
	Files   []swarm.File
}

func (s *shelf) stockOf(name string, p Preparation) (stock, error) {
	found := stock{Name: name, Edition: digest(name, p.Took)}
	err := fs.WalkDir(os.DirFS(filepath.Join(s.dir, name)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			found.Files = append(found.Files, swarm.File{Path: path, Size: info.Size()})
		}
		return err
	})
	return found, err
}

// copyStock does for real files what Compute does for seeded ones. A machine that will read
// all of them from storage gets copies beforehand, for its client of the stand-in to take bytes from.
func (m *machine) copyStock(ctx context.Context, storage string, all []stock) error {
	readsAll := m.Method == Direct || m.Method == Squashed || m.Method.cached() && (m.Array || m.name == m.Hosts[0])
	if !m.Compute || !readsAll || m.name == m.Collector {
		return nil
	}
	m.copies = map[string]string{}
	if m.Work.IsImport() {
		if _, err := os.Stat(m.Python); err != nil {
			return err
		}
		m.copies[treeName(m.Work)] = m.Python
	}
	for _, s := range all {
		dir := filepath.Join(m.Dir, m.name, "stock-"+s.Edition)
		_, err := once(dir, "copy what was prepared", func(*Preparation) error {
			mounted, err := m.mountStorage(ctx, storage, m.storage(), m.name, nil)
			if err != nil {
				return err
			}
			c, err := swarm.Member{Members: []string{m.name}, From: filepath.Join(m.storage(), s.Name), To: dir}.Join(nil, s.Files...)
			if err == nil {
				err = c.Wait()
			}
			return errors.Join(err, mounted.stop())
		})
		if err != nil {
			return err
		}
		m.copies[s.Name] = dir
	}
	return nil
}
