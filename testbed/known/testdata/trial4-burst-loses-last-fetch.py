# Storage is the stand-in's own server, in a few lines that let the case make one client's reads of content hang or fail (it has lost an object server).
MOCK = '''package main
import ("bufio"; "fmt"; "os"; "strings"; "kestrel.example/treecache/testbed/standin")
func main() {
	s, err := standin.Serve(standin.Config{Listen: os.Args[1], Dir: os.Args[2], Ops: 2000})
	if err != nil { panic(err) }
	fmt.Println("up")
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		if w := strings.Fields(in.Text()); len(w) == 1 { s.SetMode(standin.Mode(w[0])) } else { s.SetClientMode(w[1], standin.Mode(w[0])) }
	}
}'''
if not T and 'PC_MOCK' not in os.environ:  # run from the top of the checkout
    import atexit; _d = tempfile.mkdtemp(); atexit.register(shutil.rmtree, _d); write(_d + '/main.go', MOCK)
    sh('go', 'build', '-o', _d + '/mock', _d + '/main.go', t=200); os.environ['PC_MOCK'] = _d + '/mock'
def storage():
    p = sp.Popen([os.environ['PC_MOCK'], SERVER, f'{T}/store'], stdin=sp.PIPE, stdout=sp.PIPE, text=True); p.stdout.readline()
    def mode(m): p.stdin.write(m + '\n'); p.stdin.flush(); say('storage:', m)
    return mode  # the rig's own server then finds the port taken, and says so
def logs(*words):
    for f in sorted(glob.glob(f'{T}/rec/node*.log')): print(*[f[-9:] + ' ' + l.strip()[:300] + '\n' for l in open(f) if any(w in l for w in words)][:4], end='', sep='')
CONTROL = os.environ.get('CONTROL') == '1'
"""400 files of 900 kB, which outgrow the caches, have been read twice. After a trial, ranks ask for them all at once: each has one fetch left, and one reader. CONTROL=1: no trial, which fails too, in some runs. It passes in about one run of four, so repeat it."""
def main(n='400'):
    n = int(n); fs = [f'w/in/f{k:03}' for k in range(n)]; [put(f, blob(f, 900000)) for f in fs]; put('w/a/f', blob(2, 5000)); put('w/fill', blob(3, 150 * MB))
    mode = storage(); j = Job(5, cache=16); root, _ = j.roles(); well = [m for m in j.m if m.i != root]
    for k in range(2):
        for f in fs: assert 'err' not in well[k].ask('read', f)
        assert 'err' not in well[k].ask('read', 'w/fill', wait=60)
    before = j.counts()['files']
    if not CONTROL:
        mode(f'stall-reads pc{root}'); assert 'err' not in well[2].ask('read', 'w/a/f'); mode(f'up pc{root}')
    ts = [(well[2 + k % 2], well[2 + k % 2].begin('read', f)) for k, f in enumerate(fs)]; rs = [m.end(t) for m, t in ts]; logs('handing', 'EIO', 'most that', 'failed')
    bad = [(f, brief(r), before.get(f)) for f, r in zip(fs, rs) if 'err' in r]
    return not bad, f'{len(bad)} failed {bad[:4]}; before {dict(collections.Counter(before.get(f) for f in fs))}; slowest {max(r["slow"] for r in rs):.1f}; most {j.counts()["most_fetches"]}'
