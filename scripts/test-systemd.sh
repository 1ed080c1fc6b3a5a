#!/usr/bin/env bash
# Usage: test-systemd.sh ROOT_DIRECTORY. Boots a copy of that system without a network, installs a release archive in it,
# and follows docs/guide/install.md. Needs root, systemd-nspawn and a directory from:
#   debootstrap --variant=minbase --include=systemd-sysv,dbus,sudo,iproute2 stable ROOT_DIRECTORY
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/test-functions.sh
source scripts/test-functions.sh

run_as_weft() {
  sudo su - weft -s /bin/bash -c "$*"
}

read_property() {
  systemctl show --property "$1" --value weft
}

has_restarted() {
  [[ $(read_property NRestarts) == 1 && $(read_property SubState) == running ]]
}

has_no_window_rules() {
  [[ -z $(ip rule list table 8448) ]]
}

test_service() {
  local command old_pid
  mkdir release
  tar --extract --file weft.tar.gz --directory release --strip-components 1
  release/install.sh
  ! systemctl start weft || fail_test "systemctl start succeeded without a configuration"
  systemctl stop weft

  weft federation create
  run_as_weft weft init north.example.org --client-listen 0.0.0.0:443
  weft federation sign /var/lib/weft/server.csr
  systemctl enable --now weft
  run_as_weft weft user add logistics
  run_as_weft weft doctor | grep 'has a large initial TCP window'
  run_as_weft weft backup backup

  kill -s KILL "$(read_property MainPID)"
  wait_until has_restarted
  old_pid=$(read_property MainPID)
  release/install.sh
  [[ $(read_property MainPID) != "$old_pid" ]] || fail_test "the upgrade did not restart the server"
  grep -q weft.aot "/proc/$(read_property MainPID)/maps" || fail_test "the server does not use the ahead-of-time cache"

  systemctl stop weft
  [[ $(read_property Result) == success ]] || fail_test "systemctl stop counts as a failure"
  wait_until has_no_window_rules
  for command in verify "restore backup" server "key request north.example.org --output server-2"; do
    ! (cd /var/lib/weft && eval "weft $command") 2>error || fail_test "$command ran as root"
    grep 'sudo -u weft' error
  done
  run_as_weft weft restore backup
  mv /var/lib/weft/data /srv/weft-data
  run_as_weft ln -s /srv/weft-data data
  systemctl start weft
  run_as_weft weft user list | grep logistics
}

if [[ ${1-} == --in-container ]]; then
  test_service
  touch passed
  exit
fi

directory=$(mktemp -d -t weft-systemd-XXXXXX)
trap 'rm -rf "$directory"' EXIT
cp -a "${1?expected ROOT_DIRECTORY}" "$directory/root"
mkdir "$directory/root/test"
cp -R scripts "$directory/root/test"
cp "$(packaging/create-archive.sh)" "$directory/root/test/weft.tar.gz"
cat >"$directory/root/etc/systemd/system/weft-test.service" <<UNIT
[Unit]
SuccessAction=poweroff
FailureAction=poweroff

[Service]
ExecStart=/test/scripts/test-systemd.sh --in-container
StandardOutput=file:/test/output
UNIT
timeout 600 systemd-nspawn --directory "$directory/root" --machine "weft-$$" --boot --private-network --register=no \
  --keep-unit --console=passive systemd.wants=weft-test.service
cat "$directory/root/test/output"
[[ -e $directory/root/test/passed ]] || fail_test "the test in the container failed"
