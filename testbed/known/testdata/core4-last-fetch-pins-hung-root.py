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
"""In the third pass over an input that outgrows the caches, the root's client alone loses an object server: its reads hang, and its stats work.
Healthy nodes must still be able to read files that nobody has fetched. CONTROL=1: the same fault comes in the second pass."""
def main(how='stall-reads'):
    put('w/in/big', blob(1, 200 * MB)); [put(f'w/d{k}/f', blob(k, 50000)) for k in range(9)]
    mode = storage(); j = Job(5, cache=32); root, _ = j.roles(); well = [m for m in j.m if m.i != root]
    for k in range(1 if CONTROL else 2):
        r = well[k].ask('read', 'w/in/big', wait=90); say('pass', k + 1, brief(r)); assert 'err' not in r
    assert j.roles()[0] == root; time.sleep(1); mode(f'{how} pc{root}'); t0 = now()
    t = well[2].begin('read', 'w/in/big'); time.sleep(2); rs = []
    for k in range(3):
        rs.append(well[3].ask('read', f'w/d{k}/f')); say(f'a new file on a healthy node, {now() - t0:.0f} s after the fault:', brief(rs[-1]), 'root', j.roles()[0], 'was', root)
    logs('stuck', 'handing')
    return not any('err' in r for r in rs), f'new files: {[brief(r) for r in rs]}; the pass: {brief(well[2].end(t))}; root {root} -> {j.roles()[0]}'
