CONTROL = os.environ.get('CONTROL') == '1'
"""Of three nodes one is paused for good (frozen). A second is ended by SIGTERM between steps, and started again, so most nodes are up.
The third, to which nothing has happened, must still read new files. CONTROL=1: the first is killed, and not frozen."""
def main(n='3'):
    n = int(n); [put(f'w/d{k}/f', blob(k, 50000)) for k in range(9)]
    j = Job(n); root, _ = j.roles(); well = j.m[root]; again, *lost = [m for m in j.m if m is not well][:1 + (n - 1) // 2]
    for m in lost: m.signal(KILL, ranks=True) if CONTROL else m.freeze()
    try:
        time.sleep(3); assert 'err' not in well.ask('read', 'w/d0/f')
        again.agent.stdin.close(); again.agent.wait(10); time.sleep(1); again.signal(TERM, 'sup'); assert again.sup.wait(30) == 0
        say('restarted; ready:', again.start(20)); time.sleep(6); r = well.ask('read', 'w/d5/f'); say('a new file on the healthy node:', brief(r))
    finally:
        for m in lost * (not CONTROL): m.freeze(False)
    time.sleep(6); return 'err' not in r, f'with {n - len(lost)} of {n} nodes up: {brief(r)}; after any thaw: {brief(well.ask("read", "w/d7/f"))}'
