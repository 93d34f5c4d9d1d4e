# What shebangs, RPATHs, pyvenv.cfg, .pth files and absolute symlinks lead to.
"$SITE/venv/bin/greet"
"$SITE/spack/view/bin/sum" "$SITE/data/fields.h5"
"$ENV/bin/pytest" --version
