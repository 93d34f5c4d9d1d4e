#!/bin/sh
# install.sh SITE ENV: fills the directory SITE with software that is tied to its
# place, as a centre's is, and with input that the conda environment ENV writes.
set -eu
site=$1 env=$2
export PYTHONDONTWRITEBYTECODE=1
cp -r "$(dirname "$0")/." "$site"
cd "$site"

# A Python of the site's own, with its test suite.
mkdir -p python/bin python/lib
cp -L /usr/bin/python3 python/bin
cp -a "$(/usr/bin/python3 -c 'import sysconfig; print(sysconfig.get_path("stdlib"))')" python/lib

# A venv on it: pyvenv.cfg, an absolute symlink, a shebang and a .pth file.
python/bin/python3 -m venv --without-pip venv
echo "$site/src" >"$(echo venv/lib/python3.*/site-packages)/src.pth"
printf '#!%s/venv/bin/python\nimport greeting\ngreeting.main()\n' "$site" >venv/bin/greet
chmod +x venv/bin/greet

# Spack's layout: a directory for each package, RPATHs between them, and a view
# of absolute symlinks.
library=$site/spack/opt/checksum-1.0-4kq7zx2 program=$site/spack/opt/sum-2.1-w3hd6pa
mkdir -p "$library/include" "$library/lib" "$program/bin" spack/view/bin spack/view/include spack/view/lib
cp src/checksum.h "$library/include"
gcc -shared -fPIC -I"$env/include" src/checksum.c -o "$library/lib/libchecksum.so" -L"$env/lib" -lz -Wl,-rpath,"$env/lib"
gcc -I"$library/include" src/sum.c -o "$program/bin/sum" -L"$library/lib" -lchecksum -Wl,-rpath,"$library/lib"
ln -s "$library/include/checksum.h" spack/view/include
ln -s "$library/lib/libchecksum.so" spack/view/lib
ln -s "$program/bin/sum" spack/view/bin

mkdir data
"$env/bin/python" src/make_data.py data
"$env/bin/Rscript" -e 'saveRDS(mtcars, "data/cars.rds"); write.csv(iris, "data/iris.csv", row.names = FALSE)'
chmod -R a+rX .
