#!/usr/bin/env bash
# Usage: test-install.sh RELEASE_DIRECTORY. Checks which files install.sh copies and deletes. Needs root. It runs in a
# mount namespace, with stubs for the release's launcher and systemctl.
set -euo pipefail
if [[ -z ${WEFT_MOUNTS_UNSHARED-} ]]; then
  WEFT_MOUNTS_UNSHARED=1 exec unshare --mount --propagation private "$0" "$@"
fi
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/test-functions.sh
source scripts/test-functions.sh
directory=$(mktemp -d -t weft-install-XXXXXX)
trap 'rm -rf "$directory"' EXIT

cp -R "$1" "$directory/release"
cd "$directory/release"
printf '#!/bin/sh\n' >weft
cp -a /etc "$directory/etc"
mkdir -p "$directory/etc/systemd/system"
mount --bind "$directory/etc" /etc
for path in /opt /usr/local/bin /var/lib /var/log; do
  mount -t tmpfs -o mode=0755 tmpfs "$path"
done
cp weft /usr/local/bin/systemctl
PATH=/usr/local/bin:/usr/sbin:$PATH

touch server.key docs/root.key
./install.sh
[[ -f /opt/weft/docs/guide/install.md ]] || fail_test "install.sh did not copy the release"
[[ -z $(find /opt -name '*.key') ]] || fail_test "install.sh copied a key"

touch /opt/weft/root.key
./install.sh
[[ $(ls /opt/weft.kept-*) == root.key && $(stat -c %a /opt/weft.kept-*) == 700 ]] ||
  fail_test "an upgrade did not move exactly the operator's file to a private directory"
