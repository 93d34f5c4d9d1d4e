# Storage is the stand-in's own server, in a few lines that let the case choose its modes fail-reads and stall-reads (a lost object server).
MOCK = '''package main
import ("bufio"; "fmt"; "os"; "kestrel.example/treecache/testbed/standin")
func main() {
	s, err := standin.Serve(standin.Config{Listen: os.Args[1], Dir: os.Args[2], Ops: 2000})
	if err != nil { panic(err) }
	fmt.Println("up")
	for in := bufio.NewScanner(os.Stdin); in.Scan(); { s.SetMode(standin.Mode(in.Text())) }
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
"""Storage fails reads of content for SECS seconds, and serves no byte meanwhile. One rank reads one file. It may get an error then,
but 15 s after storage is back every node must be able to read the file. CONTROL=1: nobody reads the file during the outage."""
def main(secs='20', how='fail-reads', n='5', *extra):
    put('w/a/f', blob(1, 900000)); mode = storage(); j = Job(int(n), extra=extra); each(lambda m: m.ask('stat', 'w/a'), j.m); time.sleep(2)
    f = j.fault(how, range(int(n))); mode(how); t = None if os.environ.get('CONTROL') == '1' else j.m[1].begin('read', 'w/a/f')
    time.sleep(float(secs)); mode('up'); j.done(f); first = brief(j.m[1].end(t)) if t else 'nothing'; time.sleep(15)
    rs = each(lambda m: m.ask('read', 'w/a/f'), j.m); logs('stuck', 'most that')
    return not any('err' in r for r in rs), f'during the outage: {first}; 15 s after it: {[brief(r) for r in rs]}; storage served {j.counts().get("files")}'
