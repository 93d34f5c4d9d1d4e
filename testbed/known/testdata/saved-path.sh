#!/bin/sh
# A command that a job installs with pip must still start after the job.
# Run as root; acts as uid 4242. Needs bindfs and python3-venv.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m "$0"
d=$(mktemp -d); trap 'cd /; umount -l "$d/fs" "$d/dev" 2>/dev/null; rm -rf "$d"' EXIT; cd "$d" || exit 2
mkdir dev disk fs; chown 4242:4242 . disk; chmod 755 .; { cat /etc/passwd; echo "u:x:4242:4242::$d:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd; mount -t tmpfs -o mode=755 x dev; mknod -m 666 dev/fuse c 10 229; mount --bind dev/fuse /dev/fuse
bindfs disk fs || exit 2 # stands for shared storage
as() { timeout 60 setpriv --reuid 4242 --regid 4242 --groups 4300 env -i HOME="$d" PATH=/usr/bin:/bin $E "$@"; }
as python3 -m venv fs/env || exit 2; E="VIRTUAL_ENV=$d/fs/env PATH=$d/fs/env/bin:/usr/bin:/bin"
mkdir -p w/hi-1.dist-info; cd w || exit 2; echo 'def main(): print("ran")' >hi.py; i=hi-1.dist-info; : >$i/RECORD
printf 'Metadata-Version: 2.1\nName: hi\nVersion: 1\n' >$i/METADATA; printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\n' >$i/WHEEL
printf '[console_scripts]\nhi=hi:main\n' >$i/entry_points.txt; /usr/bin/python3 -m zipfile -c ../hi-1-py3-none-any.whl hi.py $i; cd ..; sleep 1
# pip is a child of the rank, as in a set-up script. CONTROL=1: pip is the rank itself.
set -- python -c 'import subprocess,sys; sys.exit(subprocess.call([sys.executable,"-m","pip",*sys.argv[1:]]))'; [ -z "$CONTROL" ] || set -- python -m pip
set -- "$@" install -q --no-index hi-1-py3-none-any.whl --target
as "$@" a; as "${TREECACHE:-$BIN/treecache}" run -q -- "$@" b 2>/dev/null; echo "the job exits $?"; want=$(as env PYTHONPATH=a a/bin/hi); got=$(as env PYTHONPATH=b b/bin/hi 2>/dev/null)
echo "saved-path: got '$got' from $(head -1 b/bin/hi), want '$want'"; [ "$want" = ran ] || exit 2; [ "$got" = ran ]
