#!/usr/bin/env bash
# Installs the Debian packages that ./weft test needs and this machine lacks. Needs root.
set -euo pipefail

# A program on PATH or an absolute path, then the package that provides it.
REQUIREMENTS=(
  black:black
  chromium:chromium
  curl:curl
  flake8:flake8
  ip:iproute2
  jq:jq
  mkfs.ext4:e2fsprogs
  mount:mount
  mvn:maven
  mypy:mypy
  nft:nftables
  npm:npm
  openssl:openssl
  pgrep:procps
  shellcheck:shellcheck
  /usr/lib/python3/dist-packages/nio:python3-matrix-nio
)

missing_packages=()
for requirement in "${REQUIREMENTS[@]}"; do
  path=${requirement%:*}
  [[ $path == /* && -e $path ]] || command -v "$path" >/dev/null || missing_packages+=("${requirement#*:}")
done
((${#missing_packages[@]} > 0)) || exit 0

if ! command -v apt-get >/dev/null; then
  echo "weft: install the equivalents of these Debian packages: ${missing_packages[*]}" >&2
  exit 1
fi
echo "Installing ${missing_packages[*]}"
apt-get -qq update
DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 install --no-install-recommends \
  "${missing_packages[@]}" >/dev/null
