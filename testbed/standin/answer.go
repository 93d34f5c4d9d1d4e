package standin

import (
	"encoding/json"
	"errors"
	"io"
	"path"
	"syscall"
)

// An answer is what an operation sends, and what it counts as.
type answer struct {
	reply reply
	body  []byte
	fetch fetch
}

func (s *source) answer(req request, name string, buf []byte) (a answer, err error) {
	a.fetch.verb = min(req.Verb, verbRead)
	f, err := s.open(req.Handle)
	if err != nil {
		return a, err
	}
	if req.Offset < 0 || req.Size > MaxRead {
		return a, syscall.EINVAL
	}
	a.fetch.path = f.path()
	switch req.Verb {
	case verbLookup:
		if f, err = f.lookup(name); errors.Is(err, syscall.ENOENT) {
			a.fetch.path, a.fetch.span = path.Join(a.fetch.path, name), span{0, 1}
		}
		if err != nil {
			return a, err
		}
		fallthrough
	case verbStat:
		a.reply.Handle = f.handle()
		a.reply.Attr, err = f.stat()
	case verbReadlink:
		var target string
		if target, err = f.readlink(); err == nil {
			a.body, a.fetch.span = []byte(target), span{0, 1}
		}
	case verbPage:
		var names []dirent
		if names, a.reply.Cookie, err = f.page(req.Offset, PageNames); err == nil {
			a.fetch.span = span{int64(req.Size), int64(req.Size) + 1}
			a.body, err = json.Marshal(names)
		}
	case verbRead, verbReadRecipe:
		err = a.read(f, req, buf)
	case verbReadCopy:
		err = a.read(f, req, buf)
		a.body = nil
	default:
		err = syscall.ENOSYS
	}
	return a, err
}

func (a *answer) read(f file, req request, buf []byte) error {
	if c, ok := f.(computedFile); ok && req.Verb == verbReadRecipe && !c.isDir() {
		content := c.regular().Content
		n := max(0, min(int64(req.Size), content.Size-req.Offset))
		a.reply = reply{RecipeBytes: uint32(n), RecipeID: content.ID, RecipeCompressible: content.Compressible}
		a.fetch.span = span{req.Offset, req.Offset + n}
		return nil
	}
	n, err := f.ReadAt(buf[:req.Size], req.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	a.body, a.fetch.span = buf[:n], span{req.Offset, req.Offset + int64(n)}
	return nil
}
