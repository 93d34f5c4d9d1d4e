"""No fault. 500 small files are preloaded from FUSE storage that serves 100 operations a second. Each should take 3 operations, as it did before
the root node looked at the directories above each file. On storage this busy no two fetches share that look, so each takes 4."""
def main():
    n = 500
    for k in range(n): put(f'in/s{k % 5}/f{k}', blob(k, 2000))
    j = Job(1, ops=100, start=False); m = j.m[0]; before = j.counts()['ops']['total']
    r = sp.run(m.cmd(f'{T}/treecache', 'run', '--tmp-dir', m.disk, '--cache-size', '100MiB', '--quiet', '--preload', f'{T}/shared/in', '--', 'true'), capture_output=True, text=True, cwd=f'{T}/pub')
    assert r.returncode == 0, r.stderr
    spent = (j.counts()['ops']['total'] - before) / n
    return spent < 3.6, f'{spent:.1f} operations a file'
