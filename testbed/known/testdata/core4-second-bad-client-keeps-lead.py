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
"""The clients of two machines of seven lose an object server: their reads hang, and their stats work. One is the root, and the other the node that it hands over to.
Five healthy nodes could read storage, and the file has a fetch left. CONTROL=1: only the root's client is struck."""
def main(how='stall-reads'):
    [put(f'w/d{k}/f', blob(k, 50000)) for k in range(9)]
    mode = storage(); j = Job(7); root, members = j.roles(); well = [m for m in j.m if m.i not in members + [root]]; standbys = [i for i in members if i != root]
    time.sleep(2); mode(f'{how} pc{root}'); t0 = now()
    for i in [] if CONTROL else standbys: mode(f'{how} pc{i}')  # whichever is not chosen is mended at once
    t = well[0].begin('read', 'w/d0/f'); until(lambda: j.roles()[0] not in (root, None), 15); heir = j.roles()[0]
    for i in standbys:
        if i != heir: mode(f'up pc{i}')
    rs = [well[0].end(t)]; say('root', root, '->', heir, brief(rs[0]))
    for k in (1, 2): rs.append(well[k].ask('read', f'w/d{k}/f')); say(f'a new file, {now() - t0:.0f} s after the fault:', brief(rs[-1]), 'root', j.roles()[0])
    rs.append(well[1].ask('read', 'w/d0/f')); logs('stuck', 'handing', 'most that')
    return not any('err' in r for r in rs), f'{[brief(r) for r in rs]}; root {root} -> {heir} -> {j.roles()[0]}'
