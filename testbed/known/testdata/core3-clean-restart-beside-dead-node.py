"""Of 3 nodes one is lost for good, and the job goes on. Later another, not the root, has `node` ended by SIGTERM between steps, and started again.
Its machine is not rebooted. Two of three are then back, so a new file must be readable. CONTROL=1: it is ended by SIGKILL instead."""
def main():
    [put(f'x{k}/y/f', blob(k, 3000)) for k in range(2)]; j = Job(3); time.sleep(2); root = j.m[j.roles()[0]]; lost, m = [m for m in j.m if m is not root]
    lost.signal(KILL, ranks=True); time.sleep(10); assert 'got' in m.ask('read', 'x0/y/f'); m.agent.kill(); time.sleep(2)
    m.signal(KILL) if os.environ.get('CONTROL') == '1' else m.signal(TERM, 'sup')
    say('node exited', m.sup.wait(30)); assert m.start(30); say('it is ready again'); time.sleep(20)
    r = root.ask('read', 'x1/y/f'); print(*[l.strip()[:300] for l in open(f'{T}/rec/node{root.i}.log')][-1:])
    return 'got' in r, f'20 s after it was ready, a read on the root gave {brief(r)}'
