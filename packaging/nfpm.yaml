# Read by ./build, which lays out tree/ and sets the variables.
name: treecache
version: ${VERSION}
version_schema: none
arch: ${ARCH}
platform: linux
section: science
maintainer: the treecache authors <treecache@kestrel.example>
license: MIT
description: |
  Read-only cooperative cache for large parallel jobs
  Starts a job on thousands of nodes while only one reads shared storage.
depends: [fuse3, util-linux]
# Installing starts nothing, and makes nothing outside /usr.
scripts:
  preremove: before-removal
contents:
  - { src: tree/bin/treecache, dst: /usr/bin/treecache }
  - { src: tree/libexec/treecache, dst: /usr/libexec/treecache, type: tree }
  - { src: tree/lib/systemd/system/treecache-view.service, dst: /usr/lib/systemd/system/treecache-view.service }
  - { src: tree/share/treecache, dst: /usr/share/treecache, type: tree }
  - { src: tree/share/doc/treecache, dst: /usr/share/doc/treecache, type: tree }
  - { src: tree/share/modulefiles/treecache, dst: /usr/share/modulefiles/treecache, type: tree }
  - { src: tree/share/bash-completion/completions/treecache, dst: /usr/share/bash-completion/completions/treecache }
  - { src: tree/share/fish/vendor_completions.d/treecache.fish, dst: /usr/share/fish/vendor_completions.d/treecache.fish }
  - { src: tree/share/zsh/site-functions/_treecache, dst: /usr/share/zsh/vendor-completions/_treecache, packager: deb }
  - { src: tree/share/zsh/site-functions/_treecache, dst: /usr/share/zsh/site-functions/_treecache, packager: rpm }
