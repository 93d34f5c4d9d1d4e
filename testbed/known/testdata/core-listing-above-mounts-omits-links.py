"""B1, M2: /projects is a directory on each node's own disk. In it, `shared` is a mount of storage and `climate` is a symlink into storage.
Under the prefix both can be read, but the listing silently lacks the symlink. So a glob finds half of the input, and no error is reported.
CONTROL=1: the job has one machine."""
def main():
    put('part.dat', 'one\n'); put('volumes/climate/part.dat', 'two\n'); os.symlink('shared/volumes/climate', f'{T}/climate')
    j = Job(1 if os.environ.get('CONTROL') else 3); m = j.m[-1]; projects = os.path.dirname(m.top)
    assert shell(m, f'cat {T}/{{climate,shared}}/part.dat') == (0, 'two\none') and shell(m, f'cat {projects}/climate/part.dat') == (0, 'two')
    code, out = shell(m, f'{PY} -c "import glob; print(sorted(open(f).read().strip() for f in glob.glob(\'{projects}/[cs][lh]*/part.dat\')))"')
    m.agent.stdin.close(); m.agent.wait(); m.sup.terminate(); node = m.sup.wait(30)
    return out == "['one', 'two']" or node != 0, f'a glob gave {out} of one and two; the rank exited {code}, and its node {node}'
