"""B1, C1: symlinks on the nodes' own disks, such as /opt/solver and /opt/tables, lead to a release on storage. During the job an
update repoints both to the next release. A rank then gets the old solver with the new tables, and no error.
CONTROL=1: the job has one machine, where such a link is checked like any other."""
def main():
    for part in 'solver', 'tables':
        for v in 'old', 'new': put(f'{v}/{part}/version', v)
        os.makedirs(f'{T}/opt/{part}/x/y'); os.symlink(f'{T}/shared/old/{part}', f'{T}/opt/{part}/x/y/current')
    j = Job(1 if os.environ.get('CONTROL') else 3); m = j.m[-1]; opt = os.path.dirname(m.top) + '/opt'
    first = shell(m, f'cat {opt}/solver/x/y/current/version'); assert first == (0, 'old'), first
    for part in 'solver', 'tables': sh('ln', '-sfn', f'{T}/shared/new/{part}', f'{T}/opt/{part}/x/y/current')
    got = [shell(m, f'cat {opt}/{part}/x/y/current/version')[1][-20:] for part in ('solver', 'tables')]
    m.agent.stdin.close(); m.agent.wait(); m.sup.terminate()
    return 'new' not in got, f'after the update the solver and the tables were {got}, and the node exited {m.sup.wait(30)}'
