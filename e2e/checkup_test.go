package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDoctorChecksACentresInstallation(t *testing.T) {
	c := inCentre(t, `doctor() { as-user treecache doctor >"$1" || echo "$1"; }
doctor login
as-user srun --nodes=1 treecache doctor >job
await idle

sed -i '/^Epilog=/d' /etc/slurm/slurm.conf
scontrol reconfigure
no_epilog() { scontrol show config >shown && ! grep -q treecache/epilog shown; }
await no_epilog
chmod 644 /etc/treecache/secret
chown scientist /etc/treecache
kill -STOP "$(</run/cluster/login.view.pid)"
await grep -q stopped "/proc/$(</run/cluster/login.view.pid)/status"
mount --mkdir -t tmpfs none late
doctor careless

ln -s shared /home
echo "mount = /home" >>/etc/treecache/site.conf
doctor link
sed -i '$d' /etc/treecache/site.conf

kill -KILL $(cat /run/cluster/*.view.pid)
no_view() { ! pgrep --full 'site view$' >/dev/null; }
await no_view
doctor dead

printf 'mount = /shared\r\nmuont = /scratch\r\n' >/etc/treecache/site.conf
doctor typo`, "treecache")
	assert.Equal(t, "careless\nlink\ndead\ntypo\n", c.stdout, "the runs that failed")
	const good = `ok +shared storage +/shared\nok +root's files.*\nok +secret.*\nok +storage view.*read-only\nok +slurm.conf.*\n`
	for file, patterns := range map[string][]string{
		"login": {good + "$"},
		"job":   {good + "ok +this job"},
		"careless": {
			`FAILED +root's files.*"/etc/treecache"\n +remedy: .*chown`,
			`FAILED +secret.*mode 600\n +remedy: .*make-secret`,
			`FAILED +storage view +"/treecache/shared/late" is writable\n +remedy: .*systemctl restart`,
			`warning +slurm.conf +Epilog is not.*\n +remedy: .*/usr/share/treecache/slurm.conf`,
		},
		"link": {`FAILED +shared storage.*\n +remedy: list "/shared"`, `FAILED +storage view +"/home" is not mounted`},
		"dead": {`FAILED +storage view +its service is not running`},
		"typo": {`FAILED +site.conf +/etc/treecache/site.conf, line 2: "muont = /scratch"`},
	} {
		for _, pattern := range patterns {
			assert.Regexp(t, pattern, c.file(t, file), file)
		}
	}
}

func TestDoctorFailsInAJobThatItsNodeGivesNoCache(t *testing.T) {
	c := inCentre(t, `rm /etc/treecache/site.conf
as-user srun --nodes=1 treecache doctor >job || echo failed
await idle`, "treecache")
	assert.Equal(t, "failed\n", c.stdout)
	assert.Regexp(t, `FAILED +this job.*site.conf`, c.file(t, "job"))
}
