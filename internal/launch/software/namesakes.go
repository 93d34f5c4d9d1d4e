package software

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/launch/outline"
)

// This file finds the modules that a directory would hide if it were on PYTHONPATH, which comes before all that is installed.

// moduleFile matches what Python can import, and has its name.
var moduleFile = regexp.MustCompile(`^([^.]+)\.(?:pyc?|(?:[^.]+\.)?so)$`)

// scaffolding is what any project may have at its top, and no other imports.
var scaffolding = strings.Fields("test tests setup conftest")

// namesake returns a name in dir that the Python of a site-packages directory also finds elsewhere, or "".
func (f *finder) namesake(dir, packages string) string {
	installed := f.installedNames(dir, packages)
	isRegular := func(path string) bool {
		return moduleFile.MatchString(filepath.Base(path)) || f.has(path, "__init__.py")
	}
	for _, e := range f.list(dir) {
		name := importName(e)
		switch others := installed[name]; {
		case others == nil && !slices.Contains(standardModules, name):
		case slices.Contains(scaffolding, name) && f.searchesFirst(dir): // so the ranks' own script gets this one anyway
		case isRegular(dir + "/" + e.Name):
			return name
		case others != nil && !slices.ContainsFunc(others, isRegular) && slices.ContainsFunc(f.list(dir+"/"+name), isModuleFile): // both are parts of a namespace package
			return name
		}
	}
	return ""
}

func isModuleFile(e item.Name) bool { return moduleFile.MatchString(e.Name) }

func importName(e item.Name) string { return moduleFile.ReplaceAllString(e.Name, "$1") }

// installedNames returns the paths, by name, of what the Python of a site-packages directory may import, but for its standard library and what dir has.
func (f *finder) installedNames(dir, packages string) map[string][]string {
	names := map[string][]string{}
	add := func(from string) {
		for _, e := range f.list(from) {
			names[importName(e)] = append(names[importName(e)], from+"/"+e.Name)
		}
	}
	for _, site := range f.siteDirs(packages) {
		add(site)
		for _, e := range f.list(site) {
			for _, path := range f.addedPaths(site + "/" + e.Name) {
				switch isPackage := strings.HasSuffix(e.Name, ".py"); {
				case isPackage && f.realPath(filepath.Dir(path)) != dir:
					names[filepath.Base(path)] = append(names[filepath.Base(path)], path)
				case !isPackage && filepath.IsAbs(path) && f.realPath(path) != dir:
					add(path)
				}
			}
		}
	}
	delete(names, "__pycache__")
	return names
}

// siteDirs returns a site-packages directory, and those of the user and of a venv's base if its Python looks there too.
func (f *finder) siteDirs(packages string) []string {
	dirs := []string{packages}
	config := f.Head(filepath.Join(packages, "../../../pyvenv.cfg"))
	if isolated.MatchString(config) {
		return dirs
	}
	tops := []string{f.userBase()}
	if home := outline.HomeOf(config); home != "" {
		tops = append(tops, filepath.Join(home, ".."), filepath.Join(home, "../local"))
	}
	version := filepath.Base(filepath.Dir(packages))
	for _, top := range tops {
		for _, lib := range []string{"lib/" + version, "lib64/" + version, "lib/python3"} {
			dirs = append(dirs, filepath.Join(top, lib, "site-packages"), filepath.Join(top, lib, "dist-packages"))
		}
	}
	return dirs
}

// standardModules are those of Python 3. An outline does not list an installation's.
var standardModules = strings.Fields(`__future__ _abc _aix_support _ast _asyncio _bisect _blake2 _bootsubprocess _bz2 _codecs _codecs_cn _codecs_hk _codecs_iso2022 _codecs_jp _codecs_kr
	_codecs_tw _collections _collections_abc _colorize _compat_pickle _compression _contextvars _crypt _csv _ctypes _curses _curses_panel _datetime _dbm
	_decimal _elementtree _frozen_importlib _frozen_importlib_external _functools _gdbm _hashlib _heapq _hmac _imp _interpreters _io _json _locale
	_lsprof _lzma _markupbase _md5 _msi _multibytecodec _multiprocessing _opcode _opcode_metadata _operator _osx_support _overlapped _pickle _posixshmem
	_posixsubprocess _py_abc _py_warnings _pydatetime _pydecimal _pyio _pylong _pyrepl _queue _random _scproxy _sha1 _sha2 _sha256 _sha3 _sha512 _signal
	_sitebuiltins _socket _sqlite3 _sre _ssl _stat _statistics _string _strptime _struct _symtable _thread _threading_local _tkinter _tokenize
	_tracemalloc _typing _uuid _warnings _weakref _weakrefset _winapi _wmi _zoneinfo _zstd abc aifc annotationlib antigravity argparse array ast asynchat
	asyncio asyncore atexit audioop base64 bdb binascii binhex bisect builtins bz2 cProfile calendar cgi cgitb chunk cmath cmd code codecs codeop
	collections colorsys compileall compression concurrent configparser contextlib contextvars copy copyreg crypt csv ctypes curses dataclasses datetime
	dbm decimal difflib dis distutils doctest dummy_threading email encodings ensurepip enum errno faulthandler fcntl filecmp fileinput fnmatch formatter
	fractions ftplib functools gc genericpath getopt getpass gettext glob graphlib grp gzip hashlib heapq hmac html http idlelib imaplib imghdr imp
	importlib inspect io ipaddress itertools json keyword lib2to3 linecache locale logging lzma mailbox mailcap marshal math mimetypes mmap modulefinder
	msilib msvcrt multiprocessing netrc nis nntplib nt ntpath nturl2path numbers opcode operator optparse os ossaudiodev parser pathlib pdb pickle
	pickletools pipes pkgutil platform plistlib poplib posix posixpath pprint profile pstats pty pwd py_compile pyclbr pydoc pydoc_data pyexpat queue
	quopri random re readline reprlib resource rlcompleter runpy sched secrets select selectors shelve shlex shutil signal site sitecustomize smtpd
	smtplib sndhdr socket socketserver spwd sqlite3 sre_compile sre_constants sre_parse ssl stat statistics string stringprep struct subprocess sunau
	symbol symtable sys sysconfig syslog tabnanny tarfile telnetlib tempfile termios test textwrap this threading time timeit tkinter token tokenize
	tomllib trace traceback tracemalloc tty turtle turtledemo types typing unicodedata unittest urllib usercustomize uu uuid venv warnings wave weakref
	webbrowser winreg winsound wsgiref xdrlib xml xmlrpc zipapp zipfile zipimport zlib zoneinfo`)
