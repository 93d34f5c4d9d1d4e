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
"""In a second pass, storage's reads stall for 16 s. One rank reads 8 MiB in one call, and another opens a new file 9 s into the stall. CONTROL=1: the other does not."""
def main(secs='16', at='9'):
    put('w/in/big', blob(1, 200 * MB)); put('w/a/f', blob(2, 5000)); mode = storage(); j = Job(5, cache=32); root, _ = j.roles(); well = [m for m in j.m if m.i != root]
    assert 'err' not in well[0].ask('read', 'w/in/big', wait=90); time.sleep(1); mode('stall-reads')
    t = well[1].begin('pread', 'w/in/big', 0, 8 * MB); time.sleep(float(at))
    u = CONTROL or well[2].begin('read', 'w/a/f'); time.sleep(float(secs) - float(at)); mode('up'); r = well[1].end(t); logs('handing', 'most that')
    return r.get('got', [0])[0] == 8 * MB, f'{brief(r)} {r.get("got")}; the other: {CONTROL or brief(well[2].end(u))}'
