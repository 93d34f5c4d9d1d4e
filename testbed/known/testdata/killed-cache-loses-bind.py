"""A killed cache process must cost its node's ranks nothing. Here it is killed while it waits for slow FUSE storage, which answers a killed caller
with ENOTCONN, and the job has a tree in place below the mount point. CONTROL=1: storage answers EINTR."""
def main():
    if not os.environ.get('CONTROL'):
        os.rename(f'{T}/standin', f'{T}/plain'); write(f'{T}/standin', f'#!/bin/sh\n[ $1 != mount ] || set -- "$@" --fail-killed\nexec {T}/plain "$@"\n'); os.chmod(f'{T}/standin', 0o755)
    for k in range(20): put(f'a/b/c/w/d{k}/f', 'data')
    j = Job(1, in_place='a/b/c/w', ops=10); m = j.m[0]; rank = sp.Popen(m.rank('sleep', '100')); time.sleep(2); kills = 0
    while kills < 20 and rank.poll() is None:
        m.begin('read', f'a/b/c/w/d{kills}/f'); time.sleep(1.1 + kills % 10 * .1); m.signal(KILL, 'cache'); kills += 1
    time.sleep(1); lost = 'no longer covers' in open(f'{T}/rec/node0.log').read()
    return rank.poll() is None, f'after {kills} kills the rank has status {rank.poll()}, and the bind is {"lost" if lost else "there"}'
